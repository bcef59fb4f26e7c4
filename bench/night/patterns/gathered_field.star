# A field is cut into one file per rank. A restart concatenates them, and compares one CRC of the whole.
# bug no_sync: the step is reported while its tiles are unsynced.

def setup(io):
    io.mkdir("/field")

def run(io, rank):
    for step in all_steps:
        if rank == 0:
            field = b""
            for other in range(ranks):
                field += get_block(io, step, other)
            replace_text(io, "/field", "%d.crc" % step, str(io.crc32(field)))
        write_file(io, "/field/%d.%d" % (step, rank), get_block(io, step, rank), sync = bug == None)
        io.barrier()
        if rank == 0:
            io.fsync_dir("/field")
            mark_saved(io, step)

def is_complete(io, step):
    if not io.exists("/field/%d.crc" % step):
        return False
    field = b""
    for rank in range(ranks):
        path = "/field/%d.%d" % (step, rank)
        if not io.exists(path):
            return False
        field += io.read_file(path)
    return io.crc32(field) == int(str(io.read_file("/field/%d.crc" % step)))

def check(io):
    require_current(io, find_newest(io, lambda step: is_complete(io, step)))
