# Two ranks move two directories into each other. A correct file system refuses one of the calls.
ranks = 2
paths = ["/a/x", "/b/y"]

def setup(io):
    for path in ["/a", "/b"] + paths:
        io.mkdir(path)

def run(io, rank):
    io.attempt(io.rename, paths[rank], paths[1 - rank] + "/moved")
