ranks = 2
def touch(io, path):
    io.close(io.create(path))
def setup(io):
    io.mkdir("/d")
def run(io, rank):
    if rank:
        touch(io, "/d/index")
        touch(io, "/d/data")
        return touch(io, "/d/done")
    for _ in range(3):
        names = io.list_dir("/d")
        if "done" in names:
            break
    problem = None
    if not names:
        problem = "timeout"
    elif "index" in names and "data" not in names:
        problem = "index without data"
    if problem:
        fail(problem)
