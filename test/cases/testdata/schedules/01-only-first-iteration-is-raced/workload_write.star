def publish_file(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)
    io.rename(path + ".tmp", path)
    io.fsync_dir(path.rpartition("/")[0] or "/")

ranks = 2
def setup(io):
    publish_file(io, "/progress", "0")
    publish_file(io, "/input", "input")
def run(io, rank):
    if rank == 0:
        file = io.open("/progress")
        for step in range(1, 4):
            io.write(file, 0, str(step))
            io.fsync(file)
    elif str(io.read_file("/progress")) == "3":
        io.unlink("/input")
def check(io):
    if not io.exists("/input"):
        io.expect("/progress", 0, "3")
