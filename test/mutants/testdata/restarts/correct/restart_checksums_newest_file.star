SIZE = 160 * 1024

def write_state(io, step):
    payload = io.pattern(str(step), SIZE)
    file = io.create("/state.%d" % step)
    io.write(file, 0, bytes(io.sha256(payload)) + payload)
    io.fsync(file)
    io.close(file)

def is_valid(io, path):
    data = io.read_file(path)
    return bytes(io.sha256(data[64:])) == data[:64]

def setup(io):
    write_state(io, 0)

def run(io, rank):
    for step in range(1, 5):
        write_state(io, step)
        io.fsync_dir("/")

def restart(io):
    path = "/" + io.list_dir("/")[-1]
    if not is_valid(io, path):
        io.unlink(path)

def check(io):
    if not is_valid(io, "/" + io.list_dir("/")[-1]):
        fail("the newest state has a checksum mismatch")
