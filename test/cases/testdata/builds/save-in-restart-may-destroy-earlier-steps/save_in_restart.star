def run(io, rank):
    io.checkpoint("/ck", 1, io.pattern("1", 5000))
    io.checkpoint("/ck", 2, io.pattern("2", 5000))
def restart(io):
    io.attempt(io.checkpoint, "/ck", 3, "restarted", keep=1)
