ranks = 2
def run(io, rank):
    if rank == 0:
        io.mkdir("/out")
    else:
        while io.attempt(io.list_dir, "/out") != None:
            pass
        io.create("/out/a")
