ranks = 3
def setup(io):
    io.mkdir("/d")
def run(io, rank):
    if rank == 0:
        names = io.list_dir("/d")
        if "stop" not in names:
            print("share", 10 // (len(names) - 1))
    if rank >= 1:
        for index in range(20):
            io.create("/o%d.%d" % (rank, index))
        io.create("/d/%d" % rank)
