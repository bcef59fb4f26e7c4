# A failed barrier shows that the other rank is dead. If its write has not set the size, a later hole must not show its bytes.
ranks = 2

def setup(io):
    io.create("/file", stripe_count = 1)

def run(io, rank):
    file = io.open("/file")
    if rank == 0:
        io.attempt(io.write, file, 0, io.pattern("unfinished", 100))
    if io.attempt(io.barrier) and rank == 1 and io.size("/file") == 0:
        io.write(file, 200, "end")
        io.fsync(file)
        io.mark("extended")

def check(io):
    if io.reached("extended"):
        io.expect("/file", 0, b"\x00" * 200 + b"end")
