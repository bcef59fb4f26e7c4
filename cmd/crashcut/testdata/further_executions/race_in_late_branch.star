ranks = 2

def setup(io):
    io.write(io.create("/state"), 0, "valid")

def run(io, rank):
    if rank == 0:
        io.close(io.create("/request.tmp"))
        io.rename("/request.tmp", "/request")
        log = io.create("/log")
        for step in range(3):
            io.write(log, step, "x")
            io.fsync(log)
        file = io.create("/state")
        io.write(file, 0, "valid")
        io.fsync(file)
    elif io.exists("/request"):
        state = io.read_file("/state")
        file = io.create("/backup.tmp")
        io.write(file, 0, state)
        io.fsync(file)
        io.rename("/backup.tmp", "/backup")

def check(io):
    if io.exists("/backup"):
        io.expect("/backup", 0, "valid")
