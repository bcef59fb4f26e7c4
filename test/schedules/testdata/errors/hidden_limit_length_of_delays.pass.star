ranks = 2
DELAYS = [1,2,4]
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    n = 0
    waited = 0
    while n < len(DELAYS):
        if io.size("/f") == 2: return
        waited += DELAYS[n]
        n += 1
    raise_timeout("timeout")
