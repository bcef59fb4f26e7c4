# Expected: all 1024 states pass.
SIZE = 5 * 4096

def setup(io):
    for path in ("/a", "/b"):
        io.write(io.create(path), 0, io.pattern("old", SIZE))

def run(io, rank):
    for path in ("/a", "/b"):
        io.write(io.open(path), 0, io.pattern("new", SIZE))

def check(io):
    a, b = io.read_file("/a"), io.read_file("/b")
    if a == b and io.crc32(a) ^ io.crc32(b):
        fail("equal mirrors have different CRCs")
