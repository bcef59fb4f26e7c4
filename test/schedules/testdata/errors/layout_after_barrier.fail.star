ranks = 2
def run(io, rank):
    file = io.create("/shared", stripe_count = [1, 2][rank], stripe_size = 4096)
    io.fsync_dir("/")
    io.barrier()
    io.write(file, 0, "ab"[rank] * 8192)
    io.barrier()
    if rank == 0 and io.read(file, 0, 1) != io.read(file, 8191, 1):
        fail("the file has data of both ranks")
