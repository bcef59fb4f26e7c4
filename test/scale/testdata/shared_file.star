# Long writes of several ranks that overlap, leave holes and end inside sectors, for the file system's own oracle.
ranks = 3
BLOCK = 6 * 4096 + 700

def setup(io):
    io.write(io.create("/shared", stripe_count=3, stripe_size=16384), 0, io.pattern("old", 40000))

def run(io, rank):
    file = io.open("/shared")
    io.write(file, rank * (BLOCK + 3000), io.pattern("first%d" % rank, BLOCK))
    if rank != 1:
        io.fsync(file)
    io.barrier()
    io.write(file, rank * (BLOCK - 5000) + 8192, io.pattern("second%d" % rank, 12288) + b"\x00" * 8192 + io.pattern("end", 4796))
    io.barrier()
    if rank == 0:
        io.truncate(file, 2 * BLOCK)
        io.write(file, 3 * BLOCK, io.pattern("third", 5 * 4096))
    io.close(file)

OBSERVATIONS = [
    lambda io: io.holds("/shared", 0, io.pattern("first0", BLOCK)),
    lambda io: io.expect("/shared", 3 * BLOCK, io.pattern("third", 5 * 4096)),
]
