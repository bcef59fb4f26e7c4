# Expected: 16 of 351232 states fail.
def seal_record(io, body):
    return body + bytes([(io.crc32(body) >> shift) & 255 for shift in (0, 8, 16, 24)])

def setup(io):
    io.create("/a")
    io.create("/b")

def run(io, rank):
    a, b = io.open("/a"), io.open("/b")
    io.write(a, 0, seal_record(io, io.pattern("a1", 4 * 4096 - 4)))
    io.write(b, 0, seal_record(io, io.pattern("b1", 4 * 4096 - 4)))
    io.write(a, 4 * 4096, seal_record(io, io.pattern("a2", 100)))
    io.write(b, 4 * 4096, seal_record(io, io.pattern("b2", 200)))

def check(io):
    a, b = io.read_file("/a"), io.read_file("/b")
    if io.crc32(a) == io.crc32(b) and a != b:
        fail("the replicas differ, but their CRCs are equal, so no resynchronization starts")
