def publish_file(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)
    io.rename(path + ".tmp", path)
    io.fsync_dir(path.rpartition("/")[0] or "/")

ranks = 2
def setup(io):
    io.mkdir("/data")
    io.mkdir("/logs")
    io.mkdir("/index")
def run(io, rank):
    if rank == 0:
        publish_file(io, "/ready", "1")
    elif io.exists("/ready"):
        io.close(io.create("/data/block"))
        io.close(io.create("/index/entry"))
def check(io):
    if io.exists("/index/entry") and not io.exists("/data/block"):
        fail("an entry without its block")
