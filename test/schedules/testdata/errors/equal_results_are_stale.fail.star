ranks = 2
def setup(io):
    io.create("/data")
def run(io, rank):
    if rank == 0:
        file = io.open("/data")
        return [io.write(file, 0, "a"), io.write(file, 1, "b")]
    sizes = []
    while len(sizes) < 2 or sizes[-1] != sizes[-2]:
        sizes.append(io.size("/data"))
    if max(sizes) == 0:
        fail("empty")
