def run(io, rank):
    io.close(io.create("/done"))
    io.fsync_dir("/")
