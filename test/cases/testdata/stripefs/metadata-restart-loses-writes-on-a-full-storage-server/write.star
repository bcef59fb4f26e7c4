def run(io, rank):
    file = io.create("/file", stripe_count = 10, stripe_size = 4096)  # It has a chunk on each storage server.
    io.write(file, 0, "x" * 40960)
    io.close(file)
