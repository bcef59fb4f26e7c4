# A first crash leaves a torn copy with the SHA-256 of data that no second crash has.
PATHS = ["/primary", "/mirror"]

def write_copy(io, file, step):
    body = io.pattern(str(step), 1 << 20)
    io.write(file, 0, bytes(io.sha256(body)) + body)
    io.fsync(file)

def is_valid(io, path):
    data = io.read_file(path)
    return bytes(io.sha256(data[64:])) == data[:64]

def setup(io):
    for path in PATHS:
        write_copy(io, io.create(path), 0)

def run(io, rank):
    for step in range(1, 4):
        for path in PATHS:
            write_copy(io, io.open(path), step)

def restart(io):
    for damaged, source in [PATHS, reversed(PATHS)]:
        if not is_valid(io, damaged):
            io.write(io.create(damaged), 0, io.read_file(source))

def check(io):
    if not all([is_valid(io, path) for path in PATHS]):
        fail("a copy has a checksum mismatch")
