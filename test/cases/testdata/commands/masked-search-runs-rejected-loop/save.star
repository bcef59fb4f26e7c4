ranks = 2

def setup(io):
    for rank in range(ranks):
        io.write(io.create("/state.%d" % rank), 0, b"\xff" * 8)

def run(io, rank):
    io.write(io.open("/state.%d" % rank), 0, b"\x00\x00\x00\x04abcd")
    io.mark("saved %d" % rank)

def check(io):
    io.for_each(range(ranks), check_rank)

def check_rank(io, rank):
    if not io.reached("saved %d" % rank):
        return
    path, count = "/state.%d" % rank, 0
    for byte in io.read_file(path, 0, 4).elems():
        count = count * 256 + byte
    if count > 100:
        fail("invalid count")
    for index in range(count):
        io.expect(path, 4 + index, "abcd"[index % 4])
