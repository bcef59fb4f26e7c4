# Each rank appends checksummed records to its log, with group commit. The restart reopens the log and appends a record.
# Bug: the restart appends after a torn tail, where no replay finds the record.
load("lib/files.star", "decode_u32", "encode_u32")

ranks = 3
record_count = 24
group_size = 4
restart_payload = b"first mutation after the restart"

def get_payload(io, rank, index):
    return io.pattern("%d/%d" % (rank, index), 1500 + 97 * index)

def encode_record(io, payload):
    return encode_u32(len(payload)) + encode_u32(io.crc32(payload)) + payload

def replay_log(io, path):
    data, payloads, offset = io.read_file(path), [], 0
    while offset + 8 <= len(data):
        length = decode_u32(data[offset:offset + 4])
        payload = data[offset + 8:offset + 8 + length]
        if length == 0 or len(payload) != length or io.crc32(payload) != decode_u32(data[offset + 4:offset + 8]):
            break
        payloads.append(payload)
        offset += 8 + length
    return payloads, offset

def setup(io):
    io.mkdir("/wal")
    for rank in range(ranks):
        io.close(io.create("/wal/%d" % rank))

def run(io, rank):
    file, offset = io.open("/wal/%d" % rank), 0
    for index in range(record_count):
        record = encode_record(io, get_payload(io, rank, index))
        io.write(file, offset, record)
        offset += len(record)
        if (index + 1) % group_size == 0:
            io.fsync(file)
            io.mark("committed %d/%d" % (rank, index + 1))
    io.close(file)

def restart(io, rank):
    path = "/wal/%d" % rank
    file = io.open(path)
    io.write(file, io.size(path), encode_record(io, restart_payload))
    io.fsync(file)
    io.close(file)

def check(io):
    io.for_each(range(ranks), check_log)

def check_log(io, rank):
    payloads, _ = replay_log(io, "/wal/%d" % rank)
    if not payloads or payloads[-1] != restart_payload:
        fail("replay of log %d does not end with restart_payload" % rank)
    for count in range(group_size, record_count + 1, group_size):
        if io.reached("committed %d/%d" % (rank, count)):
            if len(payloads) < count or payloads[count - 1] != get_payload(io, rank, count - 1):
                fail("log %d has fewer than %d committed records" % (rank, count))
