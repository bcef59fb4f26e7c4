def touch(io, path):
    io.close(io.create(path))
ranks = 3
def wait(io, pending, limit):
    if not pending or limit == 0:
        return
    if len([n for n in io.list_dir("/") if n == pending[0]]):
        return wait(io, pending[1:], limit)
    wait(io, pending, limit - 1)
def run(io, rank):
    if rank < 2:
        return touch(io, "/r%d" % rank)
    wait(io, ["r0", "r1"], 3)
    io.exists("/r0") or raise_timeout("timeout")
    io.read_file("/r0")
    io.exists("/r1") or raise_timeout("timeout")
    io.read_file("/r1")
