def run(io, rank):
    file = io.create("/data.tmp")
    io.write(file, 0, "header")
    io.fsync(file)
    io.rename("/data.tmp", "/data")

def check(io):
    if io.exists("/data"):
        io.expect("/data", 0, "header")
