ranks = 3
def run(io, rank):
    if rank == 0:
        pending = ["/d1", "/d2"]
        for _ in range(100):
            if io.exists(pending[0]):
                pending = pending[1:]
            if not pending:
                break
        if pending:
            raise_timeout("timeout")
    if rank >= 1:
        io.create("/d%d" % rank)
