def run(io, rank):
    file = io.create("/kept")
    io.write(file, 0, io.pattern("kept", 1000000))
    io.fsync(file)
    for index in range(20):
        io.write(io.create("/file.%d" % index), 0, io.pattern("removed", 1000000))
