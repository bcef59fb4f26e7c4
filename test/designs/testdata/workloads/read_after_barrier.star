# Rank 1 makes its first call after a storage server may have lost the write of rank 0.
ranks = 2

def setup(io):
    io.create("/file", stripe_count = 1)

def check_file(io, path):
    if io.read_file(path) != b"data":
        io.mark("wrong read")

def run(io, rank):
    if rank == 0:
        io.write(io.open("/file"), 0, "data")
        io.attempt(io.read_file, "/file")  # It repairs the server.
    io.barrier()
    if rank == 1:
        io.attempt(check_file, io, "/file")

def check(io):
    if io.reached("wrong read"):
        fail("a read has returned lost bytes without an error")
