def run(io, rank):
    for directory in ["/a", "/b"]:
        file = io.open(directory + "/log")
        io.write(file, 5, ",second")
        io.fsync(file)
