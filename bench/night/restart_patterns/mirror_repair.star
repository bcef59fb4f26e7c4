# Each rank overwrites two checksummed copies, one after the other. The restart replaces a damaged copy by the other.
# bug late_sync: a step is reported before either copy is synced.

def encode_copy(io, step, rank):
    body = encode_u32(step) + get_block(io, step, rank)
    return bytes(io.sha256(body)) + body

def is_valid(io, data):
    return bytes(io.sha256(data[64:])) == data[:64]

def list_copies(rank):
    return ["/primary/%d" % rank, "/mirror/%d" % rank]

def setup(io):
    io.mkdir("/primary")
    io.mkdir("/mirror")
    for rank in range(ranks):
        for path in list_copies(rank):
            write_file(io, path, encode_copy(io, 0, rank))

def run(io, rank):
    files = [io.open(path) for path in list_copies(rank)]
    for step in all_steps:
        for file in files:
            write_block(io, file, 0, encode_copy(io, step, rank))
            if bug == None:
                io.fsync(file)
        if bug == "late_sync":
            mark_saved(io, step, rank)
            for file in files:
                io.fsync(file)
        mark_saved(io, step, rank)

def restart(io, rank):
    primary, mirror = list_copies(rank)
    for damaged, source in [(primary, mirror), (mirror, primary)]:
        if not is_valid(io, io.read_file(damaged)):
            file = io.create(damaged)
            io.write(file, 0, io.read_file(source))
            io.fsync(file)
            io.close(file)

def check(io):
    io.for_each(range(ranks), check_copies)

def check_copies(io, rank):
    for path in list_copies(rank):
        data = io.read_file(path)
        if not is_valid(io, data):
            fail("%s has a checksum mismatch" % path)
        require_current(io, decode_u32(data[64:68]), rank)
