def run(io, rank):
    file = io.create("/f", stripe_count = 2)
    io.write(file, 0, io.pattern("old", 200000))
    io.fsync(file)
    io.truncate(file, 5000)
    io.fsync(file)
    io.write(file, 150000, io.pattern("new", 10000))
    io.fsync(file)
