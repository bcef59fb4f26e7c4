def setup(io):
    file = io.create("/log")
    io.write(file, 0, "a" * 5000)
def run(io, rank):
    io.close(io.create("/dirty"))
    io.fsync_dir("/")
    file = io.open("/log")
    io.write(file, 5000, "b" * 9000)
    io.fsync(file)
    io.unlink("/dirty")
    io.fsync_dir("/")
def restart(io):
    if io.exists("/dirty"):
        file = io.open("/log")
        io.truncate(file, 5000)
        io.fsync(file)
        io.unlink("/dirty")
        io.fsync_dir("/")
def check(io):
    if io.read_file("/log") not in (bytes("a" * 5000), bytes("a" * 5000 + "b" * 9000)):
        fail("the log is torn")
