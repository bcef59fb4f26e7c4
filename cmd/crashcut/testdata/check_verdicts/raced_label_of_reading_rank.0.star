ranks = 2

def run(io, rank):
    if rank == 0:
        file = io.create("/result.tmp")
        io.write(file, 0, "result")
        io.fsync(file)
        io.close(file)
        io.rename("/result.tmp", "/result")
        io.fsync_dir("/")
        io.mark("published")
    elif io.exists("/result"):
        io.fsync_dir("/")
        io.mark("acknowledged")

def check(io):
    if io.reached("acknowledged"):
        io.expect("/result", 0, "result")
