# Advice: another one appeared: workload ends with an error
# The barrier would keep rank 0 polling forever in another schedule.
ranks = 2
def run(io, rank):
    if rank == 0:
        if io.exists("/busy"):
            while not io.exists("/done"):
                pass
        f = io.create("/a")
        io.write(f, 0, "data")
        io.fsync(f)
        io.fsync_dir("/")
    if rank == 1:
        io.create("/x")
        io.create("/busy")
    if rank == 1:
        io.create("/done")

def check(io):
    if io.exists("/done"):
        io.expect("/a", 0, "data")
