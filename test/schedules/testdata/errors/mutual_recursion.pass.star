ranks = 2
def run(io, rank):
    if rank == 0:
        def a(n):
            return io.exists("/ready") or b(n)
        def b(n):
            return n > 0 and a(n - 1)
        a(4) or raise_timeout("timeout")
    if rank >= 1:
        io.create("/ready")
