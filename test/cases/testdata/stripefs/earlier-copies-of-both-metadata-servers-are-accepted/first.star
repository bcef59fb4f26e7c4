def run(io, rank):
    file = io.create("/first")
    io.write(file, 0, "other file")
    io.fsync(file)
    io.fsync_dir("/")
