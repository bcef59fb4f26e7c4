# auto-FOX pull 231: one file per rank with a record count ahead of its records, with no barrier.
# bug counter_first: the count is written before the record.
# bug no_sync: the upstream fix, the count last, which survives only a process kill.

header_size = 4096

def setup(io):
    io.mkdir("/fox")
    for rank in range(ranks):
        file = create_file(io, "/fox/armc.%d.hdf5" % rank)
        io.write(file, 0, format_number(0))
        io.close(file)

def run(io, rank):
    file = io.open("/fox/armc.%d.hdf5" % rank)
    for step in all_steps:
        if bug == "counter_first":
            io.write(file, 0, format_number(step))
        write_block(io, file, header_size + (step - 1) * block_size, get_block(io, step, rank))
        if bug == None:
            io.fsync(file)
        if bug != "counter_first":
            io.write(file, 0, format_number(step))
        if bug != "no_sync":
            io.fsync(file)
            mark_saved(io, step, rank)
    io.close(file)

def check(io):
    io.for_each(range(ranks), check_file)

def check_file(io, rank):
    path = "/fox/armc.%d.hdf5" % rank
    record_count = read_number(io, path)
    if bug != "no_sync":
        require_current(io, record_count, rank)
    data = io.read_file(path)[header_size:]
    for index in range(record_count):
        if data[index * block_size:(index + 1) * block_size] != get_block(io, index + 1, rank):
            fail("record %d of %s is corrupt" % (index, path))
