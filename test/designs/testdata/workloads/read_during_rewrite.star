# Rank 1 reads the bytes that rank 0 writes for the second time.
ranks = 2

def setup(io):
    io.create("/file", stripe_count = 1)

def check_file(io, file):
    if io.read(file, 0, 4) != b"data":
        io.mark("wrong read")

def run(io, rank):
    file = io.open("/file")
    if rank == 0:
        io.write(file, 0, "data")
    io.barrier()
    if rank == 0:
        io.write(file, 0, "data")
    else:
        io.attempt(check_file, io, file)

def check(io):
    if io.reached("wrong read"):
        fail("a read has returned lost bytes without an error")
