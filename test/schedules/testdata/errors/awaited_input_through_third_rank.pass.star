ranks = 3
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/strict"), io.create("/first"), io.create("/last")]
    if rank == 1:
        return wait(io, "/first") and io.create("/second") or raise_timeout("timeout")
    wait(io, "/second") or fail("timeout")
    is_strict = io.exists("/strict")
    if not wait(io, "/last"):
        if is_strict:
            raise_timeout("timeout")
