ranks = 3
def create_file(io, path):
    io.close(io.create(path))
def publish_file(io, path, data):
    f = io.create(path + ".tmp")
    io.write(f, 0, data)
    io.close(f)
    io.rename(path + ".tmp", path)
def setup(io):
    io.mkdir("/q")
def run(io, rank):
    if rank > 0:
        publish_file(io, "/q/%d" % rank, "x")
        return
    for _ in range(3):
        names = io.list_dir("/q")
        if names == ["1", "2"]:
            break
    if not names or [n for n in names if n.endswith(".tmp")]:
        fail("bad parts", names)
