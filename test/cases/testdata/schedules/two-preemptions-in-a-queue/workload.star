ranks = 6
TASKS = 14
def publish(io, path, data, temporary = None):
    temporary = temporary or path + ".tmp"
    file = io.create(temporary)
    io.write(file, 0, data)
    io.fsync(file)
    io.rename(temporary, path)
    io.fsync_dir(path.rpartition("/")[0])
def setup(io):
    for name in ["/claims", "/out", "/meta"]:
        io.mkdir(name)
    publish(io, "/meta/count", "0")
    publish(io, "/meta/config", "old")
def run(io, rank):
    pass
    for task in range(TASKS):
        if not io.attempt(io.mkdir, "/claims/%d" % task):
            publish(io, "/out/%d" % task, "result"); task == 2 and [io.mkdir("/a"), io.rmdir("/a"), io.mkdir("/b"), io.rmdir("/b")]; task == 6 and io.exists("/a") and io.exists("/b") and fail("both")
    pass
def check(io):
    pass
