ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    delays = [1,2,4]
    while io.size("/f") < 2:
        if not delays: raise_timeout("timeout")
        delays.pop(0)
