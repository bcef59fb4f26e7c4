def save_step(io, name, step):
    file = io.create("/step.tmp")
    io.write(file, 0, str(step))
    io.fsync(file)
    io.rename("/step.tmp", name)
    io.fsync_dir("/")
def run(io, rank):
    save_step(io, "/step", 0)
    io.write(io.create("/data"), 0, "new")
    save_step(io, "/step", 1)
def check(io):
    if io.exists("/step") and int(str(io.read_file("/step"))) > 0 and io.read_file("/data") != b"new":
        fail("incomplete data")
