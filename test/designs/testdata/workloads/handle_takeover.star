ranks = 2

def setup(io):
    io.mkdir("/staging")
    io.mkdir("/output")
    io.write(io.create("/staging/result", stripe_count=1), 0, "first")
    io.create("/output/result", stripe_count=1)

def update_file(io, file):
    io.write(file, 0, "second")
    io.fsync(file)
    io.mark("done")

def run(io, rank):
    file = io.open("/output/result")
    io.attempt(io.barrier)
    if rank == 0:
        io.rename("/staging/result", "/output/result")
    io.attempt(io.barrier)
    if rank == 1:
        io.attempt(update_file, io, file)
        io.list_dir("/output")

def check(io):
    if io.reached("done"):
        io.expect("/output/result", 0, "second")
