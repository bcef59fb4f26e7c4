ranks = 2
def run(io, rank):
    is_first = io.attempt(io.mkdir, "/first") == None
    value = None if is_first and rank == 1 else 1
    io.barrier()
    is_second = io.attempt(io.mkdir, "/second") == None
    if is_second:
        print("%d" % value)
