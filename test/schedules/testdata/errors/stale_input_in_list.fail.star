ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/input")
        io.create("/stop")
        return
    inputs = []
    for name in io.list_dir("/"):
        if name.startswith("input"): inputs.append(name)
    for step in range(3):
        if io.exists("/stop"):
            return
        io.close(io.create("/out%d" % step))
    if len(inputs) != 1: fail("no input")
