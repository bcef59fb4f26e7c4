def replace_file(io, path):
    file = io.create(path + ".tmp")
    io.write(file, 0, "data")
    io.fsync(file)
    io.rename(path + ".tmp", path)
    io.fsync_dir("/")

def setup(io):
    replace_file(io, "/cfg")

def run(io, rank):
    replace_file(io, "/done")
    replace_file(io, "/a")
    replace_file(io, "/cfg")
    replace_file(io, "/b")

def check(io):
    results = [io.exists(path) for path in ["/a", "/b", "/cfg"]]
    if io.exists("/done") and not all(results):
        fail("bad")
