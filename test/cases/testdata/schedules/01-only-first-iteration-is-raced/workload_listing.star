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
def run(io, rank):
    if rank == 0:
        for step in range(3):
            publish_file(io, "/out/part.%d" % step, "result")
    else:
        io.close(io.create("/log"))
        if "part.2" in io.list_dir("/out"):
            io.mark("acknowledged")
def check(io):
    if io.reached("acknowledged"):
        io.expect("/out/part.2", 0, "result")
