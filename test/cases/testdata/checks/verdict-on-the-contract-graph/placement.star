def put(io, path, data, sync = True):
    file = io.create(path)
    io.write(file, 0, data)
    if sync: io.fsync(file)
def setup(io):
    for d in "abc".elems(): io.mkdir("/" + d)
def run(io, rank):
    for d in "abc".elems(): io.create("/" + d + "/x")
def check(io):
    if io.exists("/c/x") and not io.exists("/b/x") and not io.exists("/a/x"): return False
