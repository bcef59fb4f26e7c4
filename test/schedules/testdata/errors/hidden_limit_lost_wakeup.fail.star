ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f, 0, "ab"); io.truncate(f, 1); return
    delays = [1, 2, 4]
    while io.size("/f") != 2:
        if not delays: fail("timeout")
        delays.pop(0)
