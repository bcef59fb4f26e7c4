ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    sizes = []
    while len(sizes) < 3:
        sizes.append(io.size("/f"))
        if sizes[-1] == 2: return
    raise_timeout("timeout")
