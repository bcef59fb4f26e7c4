ranks = 2
def create_file(io, path):
    io.close(io.create(path))
def publish_file(io, path, data):
    f = io.create(path + ".tmp")
    io.write(f, 0, data)
    io.close(f)
    io.rename(path + ".tmp", path)
def wait_for_path(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank > 0:
        publish_file(io, "/data", "x")
        create_file(io, "/done")
        return
    slow = 0
    for s in range(2):
        if not wait_for_path(io, "/done"):
            slow += 1
    slow < 2 or raise_timeout("timeout")
