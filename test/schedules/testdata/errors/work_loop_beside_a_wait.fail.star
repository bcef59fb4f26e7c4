ranks = 3
def run(io, rank):
    if rank == 2:
        return [io.create("/ready"), io.create("/input")]
    if rank == 0:
        for _ in range(3):
            if io.exists("/ready"):
                return
        fail("timeout")
    items = []
    for step in range(3):
        if io.exists("/stop"):
            break
        if io.exists("/input"):
            items.append(step)
    len(items) == 3 or fail("lost an item")
