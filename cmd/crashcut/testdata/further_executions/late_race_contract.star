# Only after the 40th race does rank 1 sync the wrong file, so that a closed one can lose its data.
ranks = 2

def setup(io):
    io.create("/data")
    io.write(io.create("/progress"), 0, "100")

def run(io, rank):
    progress, data = io.open("/progress"), io.open("/data")
    if rank == 0:
        for step in range(101, 146):
            io.write(progress, 0, str(step))
            io.fsync(progress)
    else:
        synced = progress if str(io.read_file("/progress")) == "140" else data
        io.write(data, 0, "data")
        io.fsync(synced)
        io.close(data)
