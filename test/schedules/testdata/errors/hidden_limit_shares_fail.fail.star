ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f, 0, "a"); io.write(f, 1, "b"); return
    delays = [1, 2, 4]
    while True:
        size = io.size("/f")
        if size == 2: return
        if size == 1 and len(delays) < 3 or not delays: fail("bad size")
        delays.pop(0)
