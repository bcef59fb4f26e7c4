ranks = 2
def wait(io, p):
    for _ in range(50):
        if io.exists(p): return True
    return False
def run(io, rank):
    if rank == 0:
        f = io.create("/t"); io.write(f,0,"7"); io.rename("/t","/job"); io.create("/result"); return
    if not wait(io, "/job"): fail("timeout")
    if not wait(io, "/result"): raise_timeout("timeout of job %s" % io.read_file("/job"))
