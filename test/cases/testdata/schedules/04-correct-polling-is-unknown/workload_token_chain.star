def publish_file(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)
    io.rename(path + ".tmp", path)
    io.fsync_dir(path.rpartition("/")[0] or "/")

ranks = 10
def run(io, rank):
    while rank > 0 and not io.exists("/token.%d" % (rank-1)):
        pass
    publish_file(io, "/token.%d" % rank, "x")
def check(io):
    for rank in range(1,ranks):
        if io.exists("/token.%d" % rank):
            io.expect("/token.%d" % rank,0,"x")
