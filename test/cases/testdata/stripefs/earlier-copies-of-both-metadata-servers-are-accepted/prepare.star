def run(io, rank):
    io.fsync_dir("/")
