ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    state = {"left": 3}
    while state["left"] > 0:
        state["left"] -= 1
        if io.size("/f") == 2: return
    raise_timeout("timeout")
