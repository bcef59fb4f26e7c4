# Rank 1 fails only if both its reads lie between rank 0's rename and its write of the total.
ranks = 2
def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)
def setup(io):
    write_file(io, "/state", "running")
    write_file(io, "/total", "0")
def run(io, rank):
    if rank == 0:
        write_file(io, "/state.tmp", "done")
        io.rename("/state.tmp", "/state")
        io.fsync_dir("/")
        write_file(io, "/total", "42")
    else:
        state, total = str(io.read_file("/state")), str(io.read_file("/total"))
        write_file(io, "/report", str(int(total) if state == "done" else None))
