ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/a"); io.create("/b"); return
    state = {"left": 3}
    while state["left"] > 0:
        state["left"] -= 1
        if io.exists("/a") and io.exists("/b"): return
    raise_timeout("timeout")
