ranks = 2
def create_file(io, path):
    io.close(io.create(path))
def publish_file(io, path, data):
    f = io.create(path + ".tmp")
    io.write(f, 0, data)
    io.close(f)
    io.rename(path + ".tmp", path)
def wait_for_stable_size(io, path):
    last = -1
    for _ in range(10):
        size = io.size(path) if io.exists(path) else -1
        if size >= 0 and size == last:
            return True
        last = size
    return False
def run(io, rank):
    if rank > 0:
        publish_file(io, "/a", "x")
        return
    wait_for_stable_size(io, "/a") or fail("timeout")
