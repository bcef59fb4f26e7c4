ranks = 2
def wait(io, p):
    for _ in range(50):
        if io.exists(p): return True
    return False
def run(io, rank):
    is_leader = io.attempt(io.mkdir, "/lock") == None
    if is_leader:
        io.create("/ready")
    if not is_leader and not wait(io, "/ready"):
        raise_timeout("timeout")
