# geodynamics/sw4 issue 31: a checkpoint is published, and the station time series are then rewritten in place.
ranks = 3
STATIONS_PER_RANK = 1
CYCLES = [4000]
FIELD_SIZE = 5000
HEADER_SIZE = 632

def encode_integer(value, size):
    return bytes([(value >> (8 * index)) & 255 for index in range(size)])

def decode_integer(data):
    value = 0
    for index, byte in enumerate(data.elems()):
        value |= byte << (8 * index)
    return value

def get_series_paths(rank):
    return ["/run/station%d.%s" % (rank * STATIONS_PER_RANK + index, axis) for index in range(STATIONS_PER_RANK) for axis in ["x", "y", "z"]]

def write_series(io, path, cycle):
    file = io.create(path)
    io.write(file, 0, encode_integer(cycle, 4) + io.pattern("header " + path, HEADER_SIZE - 4))
    io.write(file, HEADER_SIZE, io.pattern(path.removesuffix(".tmp"), 4 * cycle))
    io.close(file)

def write_field(io, file, cycle, rank):
    io.write(file, 4 + rank * FIELD_SIZE, io.pattern("field %d %d" % (cycle, rank), FIELD_SIZE))

def setup(io):
    io.mkdir("/run")
    file = io.create("/run/cycle.2000.checkpoint")
    io.write(file, 0, encode_integer(2000, 4))
    for rank in range(ranks):
        write_field(io, file, 2000, rank)
        for path in get_series_paths(rank):
            write_series(io, path, 2000)
    io.close(file)

def run(io, rank):
    for cycle in CYCLES:
        if rank == 0:
            file = io.create("/run/checkpoint.tmp")
            io.write(file, 0, encode_integer(cycle, 4))
            io.close(file)
        io.barrier()
        file = io.open("/run/checkpoint.tmp")
        write_field(io, file, cycle, rank)
        io.fsync(file)
        io.close(file)
        io.barrier()
        if rank == 0:
            io.rename("/run/checkpoint.tmp", "/run/cycle.%d.checkpoint" % cycle)
        for path in get_series_paths(rank):
            write_series(io, path, cycle)
        io.barrier()

def has_samples(io, path, cycle):
    if not io.exists(path):
        return False
    data = io.read_file(path)
    if len(data) < HEADER_SIZE:
        return False
    sample_count = decode_integer(data[:4])
    if sample_count < cycle or len(data) < HEADER_SIZE + 4 * sample_count:
        return False
    if data[HEADER_SIZE:HEADER_SIZE + 4 * cycle] != io.pattern(path.removesuffix(".bak"), 4 * cycle):
        fail("%s has incorrect samples" % path)
    return True

def load_cycle(io, cycle):
    for rank in range(ranks):
        for path in get_series_paths(rank):
            if not has_samples(io, path, cycle):
                return False
    for rank in range(ranks):
        io.expect("/run/cycle.%d.checkpoint" % cycle, 4 + rank * FIELD_SIZE, io.pattern("field %d %d" % (cycle, rank), FIELD_SIZE))
    return True

def check(io):
    cycles = sorted([int(name.split(".")[1]) for name in io.list_dir("/run") if name.endswith(".checkpoint")], reverse = True)
    if not load_cycle(io, cycles[0]):
        fail("a time series is unreadable at cycle %d" % cycles[0])
