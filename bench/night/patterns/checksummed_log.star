# Each rank appends records with a CRC, with no barrier. A restart computes the CRC of every record,
# also of a torn one, so it reads many unsynced sectors at once.
# bug early_acknowledgement: a record is acknowledged before its fsync.

header_size = 16

def setup(io):
    io.mkdir("/journal")

def get_offset(step):
    return (step - 1) * (header_size + block_size)

def format_header(io, data):
    return ("crc " + str(io.crc32(data)) + " " * header_size)[:header_size]

def run(io, rank):
    file = create_file(io, "/journal/rank.%d" % rank)
    io.fsync_dir("/journal")
    for step in all_steps:
        data = get_block(io, step, rank)
        io.write(file, get_offset(step), format_header(io, data))
        write_block(io, file, get_offset(step) + header_size, data)
        if bug != None:
            mark_saved(io, step, rank)
        io.fsync(file)
        if bug == None:
            mark_saved(io, step, rank)
    io.close(file)

def check(io):
    io.for_each(list_rank_steps(), check_record)

def check_record(io, item):
    rank, step = item
    path = "/journal/rank.%d" % rank
    record = io.read_file(path, get_offset(step), header_size + block_size) if io.exists(path) else b""
    if str(record[:header_size]) == format_header(io, record[header_size:]):
        return
    if was_saved(io, step, rank):
        fail("record %d of %s is invalid after it was acknowledged" % (step, path))
