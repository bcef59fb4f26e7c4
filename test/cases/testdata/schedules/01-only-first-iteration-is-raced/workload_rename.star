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
    publish_file(io, "/out/latest", "0")
    publish_file(io, "/input", "input")
def run(io, rank):
    if rank == 0:
        for step in range(1, 4):
            publish_file(io, "/out/latest", str(step))
    elif str(io.read_file("/out/latest")) == "3":
        io.unlink("/input")
def check(io):
    if not io.exists("/input"):
        io.expect("/out/latest", 0, "3")
