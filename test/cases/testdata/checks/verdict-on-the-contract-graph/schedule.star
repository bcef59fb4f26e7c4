def put(io, path, data, sync = True):
    file = io.create(path)
    io.write(file, 0, data)
    if sync: io.fsync(file)
ranks = 3
def setup(io): put(io, "/n", "0")
def run(io, rank):
    n = int(str(io.read_file("/n")))
    file = io.open("/n"); io.write(file, 0, str(n + 1)); io.fsync(file)
    io.barrier()
    if rank == 0: io.mark("done")
def check(io):
    if io.reached("done") and io.read_file("/n") == b"2": return False
