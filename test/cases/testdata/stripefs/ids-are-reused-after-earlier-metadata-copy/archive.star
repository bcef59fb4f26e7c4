def run(io, rank):
    file = io.create("/old")
    io.write(file, 0, "archived")
    io.fsync(file)
    io.rename("/old", "/archive/old")
    io.fsync_dir("/archive")
    io.fsync_dir("/")
