ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f, 0, "a"); io.write(f, 1, "b"); return
    delays = [1, 2, 4]
    previous = io.size("/f")
    while previous < 2:
        size = io.size("/f")
        if not delays: fail("timeout")
        if size == previous + 1 and len(delays) == 1: fail("partial")
        previous = size
        delays.pop(0)
