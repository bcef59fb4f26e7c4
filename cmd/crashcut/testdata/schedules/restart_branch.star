# restart repairs only if rank 1 runs ahead of both others, and a second crash in that repair loses the state.
ranks = 3

def setup(io):
    io.write(io.create("/state"), 0, "old")

def run(io, rank):
    log = io.create("/log%d" % rank)
    for _ in range(20 if rank == 1 else 1):
        io.write(log, 0, "step")
        io.fsync(log)
    io.create("/done%d" % rank)

def restart(io):
    if io.exists("/done1") and not io.exists("/done0") and not io.exists("/done2"):
        data = io.read_file("/state")
        io.write(io.create("/state"), 0, data)

def check(io):
    io.expect("/state", 0, "old")
