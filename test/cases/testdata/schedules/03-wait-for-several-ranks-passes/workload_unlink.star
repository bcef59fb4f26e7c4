def publish_file(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)
    io.rename(path + ".tmp", path)
    io.fsync_dir(path.rpartition("/")[0] or "/")

ranks = 3
def setup(io):
    io.mkdir("/out")
    publish_file(io, "/input", "input")
def run(io, rank):
    if rank < 2:
        publish_file(io, "/out/result.%d" % rank, "result")
    elif io.exists("/out/result.0") and io.exists("/out/result.1"):
        io.unlink("/input")
def check(io):
    if not io.exists("/input"):
        io.expect("/out/result.0", 0, "result")
        io.expect("/out/result.1", 0, "result")
