def run(io, rank):
    io.mkdir("/archive")  # It is on metadata1, and the root is on metadata0.
    io.fsync_dir("/")
