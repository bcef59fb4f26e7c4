# Two ranks move two directories into each other. A correct file system refuses one of the calls,
# which ends the recording, so this cannot be a general workload.
ranks = 2
paths = ["/a/x", "/b/y"]

def setup(io):
    for path in ["/a", "/b"] + paths:
        io.mkdir(path)

def run(io, rank):
    io.rename(paths[rank], paths[1 - rank] + "/moved")
