ranks = 2
def setup(io):
    f = io.create("/in"); io.write(f, 0, "input")
def run(io, rank):
    has_failed = rank == 0 and io.attempt(io.read_file, "/in") != None
    io.barrier()
    if has_failed:
        io.mkdir("/error")
        io.mark("failed")
    if rank == 1:
        for index in range(5):
            io.mkdir("/work%d" % index)
        if not io.exists("/error"):
            io.mark("committed")
def check(io):
    if io.reached("failed"):
        fail("the job has committed after an error")
