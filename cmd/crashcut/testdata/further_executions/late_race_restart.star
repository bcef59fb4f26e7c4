# Only the 40th race creates /seen.140, after which restart rewrites /data in place. That needs a second crash to fail.
ranks = 2

def setup(io):
    io.write(io.create("/data"), 0, "data")
    io.write(io.create("/progress"), 0, "100")

def run(io, rank):
    if rank == 0:
        file = io.open("/progress")
        for step in range(101, 146):
            io.write(file, 0, str(step))
            io.fsync(file)
    else:
        io.create("/seen." + str(io.read_file("/progress")))

def restart(io):
    if io.exists("/seen.140"):
        data = io.read_file("/data")
        io.write(io.create("/data"), 0, data)

def check(io):
    io.expect("/data", 0, "data")
