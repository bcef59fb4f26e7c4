def write_file(io, path, data):
    handle = io.create(path)
    io.write(handle, 0, data)
    io.fsync(handle)
    io.close(handle)

def setup(io):
    write_file(io, "/latest", "0")

def run(io, rank):
    for step in (1, 2):
        write_file(io, "/state.%d" % step, "da" if step == 1 else "data")
        io.fsync_dir("/")
        write_file(io, "/latest.tmp", str(step))
        io.rename("/latest.tmp", "/latest")
        io.fsync_dir("/")

def check(io):
    step = int(str(io.read_file("/latest")))
    if step > 0:
        io.expect("/state.%d" % step, 0, "data")
