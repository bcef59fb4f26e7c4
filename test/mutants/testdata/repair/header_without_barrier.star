# Insertions: 1. A sync after the loop removes no state, and a witness can lack all writes of a rank.
ranks = 4

def setup(io):
    io.write(io.create("/records"), 0, "0" * 4096)

def run(io, rank):
    file = io.open("/records")
    for step in range(3):
        io.write(file, 4096 + (step * ranks + rank) * 1000, io.pattern("%d.%d" % (step, rank), 1000))
        if rank == 0:
            io.fsync(file)
            io.write(file, 0, str(step + 1))
            io.fsync(file)

def restart(io):
    file = io.open("/records")
    io.truncate(file, 4096 + int(str(io.read_file("/records", 0, 1))) * ranks * 1000)
    io.fsync(file)

def check(io):
    for step in range((io.size("/records") - 4096) // (ranks * 1000)):
        for rank in range(ranks):
            io.expect("/records", 4096 + (step * ranks + rank) * 1000, io.pattern("%d.%d" % (step, rank), 1000))
