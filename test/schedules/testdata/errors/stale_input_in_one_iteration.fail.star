ranks = 2
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/stop")]
    results = []
    for step in range(3):
        if io.exists("/stop"):
            return
        if step == 1:
            results.append(io.exists("/input"))
    if not all(results):
        fail("no input")
