ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    n, done = 0, False
    while not done and n < 3:
        if io.size("/f") == 2: done = True
        else: n += 1
    if not done: raise_timeout("timeout")
