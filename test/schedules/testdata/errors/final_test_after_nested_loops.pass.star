ranks = 2
def wait(io):
    for _ in range(2):
        for _ in range(1):
            if io.exists("/a") and io.exists("/b"):
                return
def run(io, rank):
    if rank == 1:
        return [io.create("/a"), io.create("/b")]
    wait(io)
    (io.exists("/a") and io.exists("/b")) or raise_timeout("timeout")
