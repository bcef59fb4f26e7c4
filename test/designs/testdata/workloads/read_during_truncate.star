# Rank 2 reads while rank 1 extends the file over the write of rank 0. Some seeds put a read between the new size and the trim.
ranks = 3

def setup(io):
    io.create("/file", stripe_count = 1)

def run(io, rank):
    file = io.open("/file")
    if rank == 0:
        io.write(file, 0, "data")
    io.attempt(io.barrier)
    if rank == 1:
        for _ in range(2):
            io.open("/file")
        io.truncate(file, 100)
    if rank == 2:
        results = [io.read(file, 0, 4) for _ in range(4)]
        if b"data" in results and results[-1] != b"data":
            io.mark("wrong read")

def check(io):
    if io.reached("wrong read"):
        fail("a read has returned bytes that the truncate then discarded")
