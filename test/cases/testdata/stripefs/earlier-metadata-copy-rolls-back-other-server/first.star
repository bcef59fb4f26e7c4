def run(io, rank):
    for directory in ["/a", "/b"]:  # One directory on each metadata server.
        io.mkdir(directory)
        file = io.create(directory + "/log")
        io.write(file, 0, "first")
        io.fsync(file)
        io.fsync_dir(directory)
    io.fsync_dir("/")
