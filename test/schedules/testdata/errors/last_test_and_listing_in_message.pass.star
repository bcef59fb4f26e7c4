def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
ranks = 3
def run(io, rank):
    if rank:
        return touch(io, "/%d" % rank)
    for _ in range(3):
        n = len(io.list_dir("/"))
        if n == ranks - 1:
            break
    len(io.list_dir("/")) == ranks - 1 or raise_timeout("only %s" % io.list_dir("/"))
