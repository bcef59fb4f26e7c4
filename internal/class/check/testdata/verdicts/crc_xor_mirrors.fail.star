# Expected: 30 of 1024 states fail.
SIZE = 5 * 4096

def setup(io):
    for path in ("/a", "/b"):
        io.write(io.create(path), 0, io.pattern("old", SIZE))

def run(io, rank):
    for path in ("/a", "/b"):
        io.write(io.open(path), 0, io.pattern("new", SIZE))  # Bug: /a is not synced before /b is overwritten.

def check(io):
    a, b = io.read_file("/a"), io.read_file("/b")
    if io.crc32(a) ^ io.crc32(b) == 0 and a not in (io.pattern("old", SIZE), io.pattern("new", SIZE)):
        fail("both mirrors are torn in the same way")
