# Each ensemble member writes checkpoints under their final names, with a CRC at the end, and keeps two.
# bug no_sync: the checkpoints are not synced.

def setup(io):
    for rank in range(ranks):
        io.mkdir("/run%d" % rank)

def run(io, rank):
    for step in all_steps:
        data = get_block(io, step, rank)
        write_file(io, "/run%d/%d" % (rank, step), data + encode_u32(io.crc32(data)), sync = bug == None)
        io.fsync_dir("/run%d" % rank)
        mark_saved(io, step, rank)
        if step > 2:
            io.unlink("/run%d/%d" % (rank, step - 2))

def load_newest(io, directory):
    for step in sorted([int(name) for name in io.list_dir(directory)], reverse = True):
        data = io.read_file("%s/%d" % (directory, step))
        if len(data) > 4 and io.crc32(data[:-4]) == decode_u32(data[-4:]):
            return step, data[:-4]
    return 0, None

def check(io):
    for rank in range(ranks):
        step, data = load_newest(io, "/run%d" % rank)
        require_current(io, step, rank)
        if step and data != get_block(io, step, rank):
            fail("member %d restarts from corrupt data" % rank)
