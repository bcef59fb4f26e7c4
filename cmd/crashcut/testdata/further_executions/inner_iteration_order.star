ranks = 2
def save_step(io, step):
    file = io.create("/current.tmp")
    io.write(file, 0, "diagnostic" if step == 1070 else "restart %d" % step)
    io.fsync(file)
    io.rename("/current.tmp", "/current")

def setup(io):
    save_step(io, 1000)

def run(io, rank):
    if rank == 0:
        for step in range(1001, 1101):
            save_step(io, step)
    else:
        io.rename("/current", "/archive")

def check(io):
    if io.exists("/archive"):
        io.expect("/archive", 0, "restart")
