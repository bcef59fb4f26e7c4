ranks = 3

def get_data(io, rank):
    return io.pattern("state %d" % rank, 16000)

def setup(io):
    for rank in range(ranks):
        io.write(io.create("/state.%d" % rank), 0, io.pattern("old", 16000))

def run(io, rank):
    file = io.open("/state.%d" % rank)
    io.write(file, 0, get_data(io, rank))
    if rank != 0:
        io.fsync(file)
    io.barrier()
    io.mark("saved")

def check(io):
    checksums = [io.crc32(io.read_file("/state.%d" % rank)) for rank in range(ranks)]
    if io.reached("saved") and not all([checksums[rank] == io.crc32(get_data(io, rank)) for rank in range(ranks)]):
        fail("a saved state has a wrong checksum")
