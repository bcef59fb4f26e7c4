# restart removes the marker of an incomplete file before the file. Only a torn file shows that.
def run(io, rank):
    io.create("/incomplete")
    io.fsync_dir("/")
    file = io.create("/data")
    io.write(file, 0, io.pattern("data", 200000))
    io.fsync(file)
    io.unlink("/incomplete")

def restart(io):
    if io.exists("/incomplete"):
        io.unlink("/incomplete")
        if io.exists("/data"):
            io.unlink("/data")

def check(io):
    if io.exists("/data") and io.size("/data") > 0:
        io.expect("/data", 0, io.pattern("data", 200000))
