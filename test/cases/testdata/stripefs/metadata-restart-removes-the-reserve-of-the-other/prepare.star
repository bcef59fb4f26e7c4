def run(io, rank):
    io.mkdir("/directory")  # It is on metadata1.
    io.close(io.create("/directory/file"))
    io.fsync_dir("/directory")
    io.fsync_dir("/")
