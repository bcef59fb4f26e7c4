ranks = 5
def setup(io):
    io.mkdir("/done")
def run(io, rank):
    if rank == 0:
        names = io.list_dir("/done")
        paths = ["/done", None if names == ["2", "4"] else "/done"]
        any([io.exists(path) for path in paths])
    if rank >= 1:
        io.create("/done/%d" % rank)
