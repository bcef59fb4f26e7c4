def run(io, rank):
    io.checkpoint("/ck", 1, io.pattern("1", 5000))
def restart(io):
    for step in [2, 3, 4, 5]:
        io.attempt(io.checkpoint, "/ck", step, "restarted", layout="shared-file")
