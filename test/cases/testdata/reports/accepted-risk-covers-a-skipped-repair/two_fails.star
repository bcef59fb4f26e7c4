def setup(io):
    io.write(io.create("/model"), 0, "model")
    io.write(io.create("/log"), 0, "old")
def run(io, rank):
    io.write(io.create("/log.tmp"), 0, "new")
    io.rename("/log.tmp", "/log")
    io.rename("/model", "/model.old")
    io.fsync_dir("/")
    io.rename("/model.old", "/model")
def restart(io):
    if EARLY and io.read_file("/log") not in (b"old", b"new"):
        return
    if not io.exists("/model"):
        io.rename("/model.old", "/model")
def check(io):
    if io.read_file("/log") not in (b"old", b"new"):
        fail("damaged log")
    if not io.exists("/model"):
        fail("no model")
