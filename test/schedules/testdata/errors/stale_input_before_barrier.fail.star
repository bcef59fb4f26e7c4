ranks = 2
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/stop"), io.barrier(), io.create("/next")]
    state = {"has_input": io.exists("/input")}
    if not wait(io, "/stop"):
        state.get("has_input") or fail("no input")
    io.barrier()
    wait(io, "/next") or fail("timeout")
