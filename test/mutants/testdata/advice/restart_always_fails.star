# Advice: Correct `restart` or the check
def setup(io):
    f = io.create("/a")
    io.write(f, 0, "old")
def run(io, rank):
    f = io.create("/a.tmp")
    io.write(f, 0, "new")
    io.fsync(f)
    io.rename("/a.tmp", "/a")
def restart(io):
    if io.exists("/a.tmp"):
        pass
    io.unlink("/a")
def check(io):
    if io.read_file("/a") not in (b"old", b"new"):
        fail("torn")
