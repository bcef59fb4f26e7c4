ranks = 2
def wait(io, p):
    for _ in range(50):
        if io.exists(p): return True
    return False
def run(io, rank):
    if rank == 0:
        f = io.create("/input"); io.write(f, 0, "abc"); io.create("/stop"); return
    wait(io, "/input") or fail("timeout")
    text = []
    text.append(io.read_file("/input"))
    if wait(io, "/stop"): return
    if len(text[0]) != 3: fail("short")
