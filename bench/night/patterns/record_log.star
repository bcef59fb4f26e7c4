# A log of length-prefixed records with a CRC-32C, as in LevelDB. A restart reads it whole and scans to the first bad record.
# bug no_sync: the log is synced only when it is closed.
# bug no_checksum: a restart trusts the length of a record.

def setup(io):
    io.mkdir("/wal")

def run(io, rank):
    file, offset = create_file(io, "/wal/%d.log" % rank), 0
    io.fsync_dir("/wal")
    for step in all_steps:
        for index in range(writes):
            payload = get_piece(io, step, rank, index)
            io.write(file, offset, encode_u32(len(payload)) + encode_u32(io.crc32c(payload)) + payload)
            offset += 8 + len(payload)
        if bug != "no_sync" or step == steps:
            io.fsync(file)
        mark_saved(io, step, rank)
    io.close(file)

def read_records(io, data):
    records, offset = [], 0
    while offset + 8 <= len(data):
        length, checksum = decode_u32(data[offset:offset + 4]), decode_u32(data[offset + 4:offset + 8])
        payload = data[offset + 8:offset + 8 + length]
        if length == 0 or len(payload) < length or bug != "no_checksum" and io.crc32c(payload) != checksum:
            break
        records.append(payload)
        offset += 8 + length
    return records

def check(io):
    for rank in range(ranks):
        records = read_records(io, read_optional(io, "/wal/%d.log" % rank))
        for index, payload in enumerate(records):
            if payload != get_piece(io, index // writes + 1, rank, index % writes):
                fail("record %d of rank %d was never written" % (index, rank))
        require_current(io, len(records) // writes, rank)
