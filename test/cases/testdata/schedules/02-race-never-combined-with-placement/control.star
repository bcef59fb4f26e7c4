def publish_file(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)
    io.rename(path + ".tmp", path)
    io.fsync_dir(path.rpartition("/")[0] or "/")

ranks = 2
def setup(io):
    io.mkdir("/out")
    io.mkdir("/in")
    publish_file(io, "/in/input", "input")
def run(io, rank):
    if rank == 0:
        publish_file(io, "/out/result", "result")
    elif io.exists("/out/result"):
        io.unlink("/in/input")
def check(io):
    if not io.exists("/in/input"):
        io.expect("/out/result", 0, "result")
