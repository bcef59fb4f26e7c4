ranks = 2
def acquire(io):
    count = 0
    while io.attempt(io.mkdir, "/lock"):
        count += 1
        if count > 3:
            fail("timeout")
def run(io, rank):
    for step in range(2):
        acquire(io)
        io.rmdir("/lock")
