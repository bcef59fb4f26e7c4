ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/in")
        touch(io, "/a")
        return
    seen = []
    print(seen.append(io.exists("/in")))
    for _ in range(3):
        names = io.list_dir("/")
        if len(names) == 2:
            break
    len(names) == 2 or seen[0] or fail("no input")
