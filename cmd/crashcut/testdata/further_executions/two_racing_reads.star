FATAL = "11"
ranks = len(FATAL) + 1

def setup(io):
    io.create("/input")
    for rank in range(ranks - 1):
        io.write(io.create("/progress.%d" % rank), 0, "0")

def run(io, rank):
    if rank < ranks - 1:
        file = io.open("/progress.%d" % rank)
        for step in range(1, 4):
            io.write(file, 0, str(step))
            io.fsync(file)
    elif "".join([str(io.read_file("/progress.%d" % other)) for other in range(ranks - 1)]) == FATAL:
        io.unlink("/input")

def check(io):
    if not io.exists("/input"):
        fail("the input is deleted")
