ranks = 3
paths = ["/part1", "/part2"]
def run(io, rank):
    if rank:
        return io.close(io.create(paths[rank - 1]))
    for _ in range(1000):
        if len(io.list_dir("/")) == len(paths):
            break
    for path in paths:
        io.exists(path) or raise_timeout("timeout: no " + path)
