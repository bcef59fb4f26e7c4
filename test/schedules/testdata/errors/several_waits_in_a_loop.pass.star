ranks = 2
def poll(io, path, limit):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        is_complete = True
        for path in ["/a", "/b"]:
            is_found = poll(io, path, 5)
            is_complete = is_complete and is_found
        is_complete or raise_timeout("timeout")
    else:
        io.create("/a")
        io.create("/b")
