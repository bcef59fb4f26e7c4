def run(io, rank):
    f = io.create("/field")
    io.write(f, 0, "header")
    io.write(f, 1 << 30, "trailer")
    io.close(f)
    io.fsync_dir("/")
