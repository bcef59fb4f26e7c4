# The pattern log_truncation of bench/night, with 64 ranks that do not sync.
bug = "no_sync"
ranks = 64
steps = 2
writes = 13
transfer_size = 161004
stripe_count = 4
stripe_size = 1048576
label = "0f1d32f9"

block_size = writes * transfer_size  # bytes per rank and step
all_steps = range(1, steps + 1)

def get_block(io, step, rank):
    return io.pattern("%s/%d/%d" % (label, step, rank), block_size)

def get_piece(io, step, rank, index):
    return io.pattern("%s/%d/%d/%d" % (label, step, rank, index), transfer_size)

def create_file(io, path):
    return io.create(path, stripe_count = stripe_count, stripe_size = stripe_size)

def write_block(io, file, offset, data):
    for start in range(0, len(data), transfer_size):
        io.write(file, offset + start, data[start:start + transfer_size])

def write_file(io, path, data, sync = True):
    file = create_file(io, path)
    write_block(io, file, 0, data)
    if sync:
        io.fsync(file)
    io.close(file)

def write_text(io, path, text, sync = True):
    file = io.create(path, stripe_count = 1)
    io.write(file, 0, text)
    if sync:
        io.fsync(file)
    io.close(file)

def replace_text(io, directory, name, text):
    write_text(io, "%s/%s.tmp" % (directory, name), text)
    io.rename("%s/%s.tmp" % (directory, name), "%s/%s" % (directory, name))
    io.fsync_dir(directory)

def open_shared(io, rank, path):
    """Collective: rank 0 creates path, and the other ranks open it."""
    file = create_file(io, path) if rank == 0 else None
    io.barrier()
    return file if rank == 0 else io.open(path)

def close_shared(io, rank, file, sync = True):
    """Collective: rank 0 syncs the writes of all ranks."""
    io.barrier()
    if rank == 0 and sync:
        io.fsync(file)
    io.close(file)

def format_number(number):
    text = str(number)
    return " " * (8 - len(text)) + text

def read_number(io, path):
    text = str(io.read_file(path, 0, 8)).strip()
    if not text.isdigit():
        fail("%s does not start with a number" % path)
    return int(text)

def mark_saved(io, step, owner = "all"):
    io.mark("saved/%s/%d" % (owner, step))

def was_saved(io, step, owner = "all"):
    return step <= steps and io.reached("saved/%s/%d" % (owner, step))

def require_current(io, step, owner = "all"):
    """Fails if the program reported a step after the one that the restart found (0 for none)."""
    if was_saved(io, step + 1, owner):
        fail("the restart found step %d, but step %d was reported as saved" % (step, step + 1))

def find_newest(io, is_present):
    for step in reversed(all_steps):
        if is_present(step):
            return step
    return 0

def holds_file(io, path, data):
    return io.exists(path) and io.holds(path, 0, data)

def expect_block(io, item):
    path, offset, step, rank = item
    io.expect(path, offset, get_block(io, step, rank))

def expect_shared_file(io, path, offset, step):
    io.for_each([(path, offset + rank * block_size, step, rank) for rank in range(ranks)], expect_block)

def expect_rank_files(io, prefix, step):
    io.for_each([("%s%d" % (prefix, rank), 0, step, rank) for rank in range(ranks)], expect_block)

def list_rank_steps():
    return [(rank, step) for rank in range(ranks) for step in all_steps]

def get_text(io, name, length):
    digits = io.sha256("%s/%s" % (label, name))[:61]
    return (digits * (length // len(digits) + 1))[:length]

def encode_u32(number):
    return bytes([number & 255, number >> 8 & 255, number >> 16 & 255, number >> 24])

def decode_u32(data):
    number = 0
    for index, byte in enumerate(data.elems()):
        number |= byte << 8 * index
    return number

def read_optional(io, path):
    return io.read_file(path) if io.exists(path) else b""

# Each rank appends checksummed records. Its restart cuts the log after the last valid one, and appends a record of its own.
# bug no_sync: the log is synced only when it is closed.
# bug no_truncate: the restart appends behind the torn tail.

restart_payload = b"restarted"

def encode_record(io, payload):
    return encode_u32(len(payload)) + encode_u32(io.crc32c(payload)) + payload

def scan_log(io, data):
    """Returns the number of valid records of run, and the end of all valid records."""
    record_count, offset = 0, 0
    while offset + 8 <= len(data):
        length, checksum = decode_u32(data[offset:offset + 4]), decode_u32(data[offset + 4:offset + 8])
        payload = data[offset + 8:offset + 8 + length]
        if length == 0 or len(payload) < length or io.crc32c(payload) != checksum:
            break
        if length != len(restart_payload):
            record_count += 1
        offset += 8 + length
    return record_count, offset

def setup(io):
    io.mkdir("/log")
    for rank in range(ranks):
        io.close(create_file(io, "/log/%d" % rank))

def run(io, rank):
    file, offset = io.open("/log/%d" % rank), 0
    for step in all_steps:
        for index in range(writes):
            io.write(file, offset, encode_record(io, get_piece(io, step, rank, index)))
            offset += 8 + transfer_size
        if bug != "no_sync" or step == steps:
            io.fsync(file)
        mark_saved(io, step, rank)
    io.close(file)

def restart(io, rank):
    path = "/log/%d" % rank
    _, valid_size = scan_log(io, io.read_file(path))
    if valid_size < io.size(path):
        file = io.open(path)
        if bug != "no_truncate":
            io.truncate(file, valid_size)
        io.write(file, io.size(path), encode_record(io, restart_payload))
        io.fsync(file)
        io.close(file)

def check(io):
    io.for_each(range(ranks), check_log)

def check_log(io, rank):
    data = io.read_file("/log/%d" % rank)
    record_count, valid_size = scan_log(io, data)
    if valid_size != len(data):
        fail("the log of rank %d has an invalid record" % rank)
    require_current(io, record_count // writes, rank)
