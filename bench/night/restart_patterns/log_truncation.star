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
