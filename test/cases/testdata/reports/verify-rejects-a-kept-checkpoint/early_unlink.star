def setup(io):
    io.write(io.create("/old"), 0, "old")
def run(io, rank):
    file = io.create("/new")
    io.write(file, 0, "new")
    io.unlink("/old")
def check(io):
    if not (io.exists("/old") or io.read_file("/new") == b"new"):
        fail("no checkpoint")
