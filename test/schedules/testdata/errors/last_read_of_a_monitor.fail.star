ranks = 2
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def setup(io):
    put(io, "/control", "")
def run(io, rank):
    if rank:
        return put(io, "/control", "dt=5")
    for step in range(3):
        control = io.read_file("/control")
        if control == b"stop":
            return
    control or fail("no configuration")
