ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    waited, delay = 0, 1
    while waited < 5:
        if io.size("/f") == 2: return
        waited += delay
        if delay < 4: delay *= 2
    raise_timeout("timeout")
