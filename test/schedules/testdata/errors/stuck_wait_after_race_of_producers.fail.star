ranks = 3
def wait(io):
    count = 0
    while not io.exists("/result"):
        count += 1
        if count >= 3:
            return False
    return True
def run(io, rank):
    if rank == 0:
        wait(io) or fail("timeout", io.exists("/source"))
    elif rank == 1:
        io.create("/source")
    else:
        io.create("/other")
        io.exists("/source") and io.create("/result")
