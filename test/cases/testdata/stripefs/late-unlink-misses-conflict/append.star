def run(io, rank):
    file = io.open("PATH")
    io.write(file, 3, ",new")
    io.fsync(file)
    io.fsync_dir("/")
