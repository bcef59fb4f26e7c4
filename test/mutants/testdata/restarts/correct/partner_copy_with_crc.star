# Some mixture of the 60 sectors has the stored CRC by chance, which is assumed away after a second crash too.

ranks = 4
STATE_SIZE = 244864
HEADER_SIZE = 10

def get_state(io, step, rank):
    return io.pattern("GMPAS.f19.001.state.%d.%d" % (step, rank), STATE_SIZE)

def encode_checksum(io, data):
    checksum = io.crc32(data)
    return bytes([(checksum >> shift) & 255 for shift in (0, 8, 16, 24)])

def write_copy(io, path, step, rank):
    data = get_state(io, step, rank)
    handle = io.open(path)
    io.write(handle, 0, bytes([48] * 5 + [48 + step] + list(encode_checksum(io, data).elems())))
    for start in (0, STATE_SIZE // 2):
        io.write(handle, HEADER_SIZE + start, data[start:start + STATE_SIZE // 2])
    io.fsync(handle)
    io.close(handle)

def setup(io):
    io.mkdir("/run")
    for kind in ["primary", "partner"]:
        io.mkdir("/run/" + kind)
        for rank in range(ranks):
            io.close(io.create("/run/%s/state.%d" % (kind, rank)))
            write_copy(io, "/run/%s/state.%d" % (kind, rank), 0, rank)

def run(io, rank):
    write_copy(io, "/run/primary/state.%d" % rank, 1, rank)
    write_copy(io, "/run/partner/state.%d" % rank, 1, rank)

def restart(io, rank):
    content = io.read_file("/run/primary/state.%d" % rank)
    if content[6:HEADER_SIZE] != encode_checksum(io, content[HEADER_SIZE:]):
        handle = io.open("/run/primary/state.%d" % rank)
        io.write(handle, 0, io.read_file("/run/partner/state.%d" % rank))
        io.fsync(handle)
        io.close(handle)

def check(io):
    for rank in range(ranks):
        path = "/run/primary/state.%d" % rank
        if not io.holds(path, HEADER_SIZE, get_state(io, 0, rank)):
            io.expect(path, HEADER_SIZE, get_state(io, 1, rank))
