HAS_BUG = True
ranks = 2

def setup(io):
    io.write(io.create("/time"), 0, "0")

def run(io, rank):
    times = []
    for step in range(1, 4):
        if rank == 0:
            io.write(io.open("/time"), 0, str(step))
        if not HAS_BUG:
            io.barrier()
        if rank == 1:
            for index in range(3):
                io.write(io.create("/%d" % index), 0, "x")
            times.append(str(io.read_file("/time")))
        io.barrier()
    if len(set(times)) < len(times):
        io.create("/duplicate")

def check(io):
    if io.exists("/duplicate"):
        fail("two steps have the same time")
