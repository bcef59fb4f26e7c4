def publish_file(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)
    io.rename(path + ".tmp", path)
    io.fsync_dir(path.rpartition("/")[0] or "/")

ranks = 4
def setup(io):
    io.mkdir("/out")
def run(io, rank):
    if rank > 0:
        publish_file(io, "/out/result.%d" % rank, "result")
    elif all([io.exists("/out/result.%d" % other) for other in range(1, ranks)]):
        io.mark("complete")
def check(io):
    if io.reached("complete"):
        for rank in range(1, ranks):
            io.expect("/out/result.%d" % rank, 0, "result")
