# Each rank updates its state file in place behind a redo log, with no barrier.
# bug unsynced_log: the overwrite starts before the log is durable.
# bug unlink_before_sync: the log is unlinked before the overwrite is durable.

def setup(io):
    io.mkdir("/state")
    for rank in range(ranks):
        write_file(io, "/state/data.%d" % rank, get_block(io, 0, rank))

def run(io, rank):
    log = "/state/log.%d" % rank
    file = io.open("/state/data.%d" % rank)
    for step in all_steps:
        data = get_block(io, step, rank)
        write_file(io, log + ".tmp", data, sync = bug != "unsynced_log")
        io.rename(log + ".tmp", log)
        if bug != "unsynced_log":
            io.fsync_dir("/state")
            mark_saved(io, step, rank)
        write_block(io, file, 0, data)
        if bug != "unlink_before_sync":
            io.fsync(file)
        io.unlink(log)
    io.close(file)

def check(io):
    io.for_each(range(ranks), check_state)

def check_state(io, rank):
    path = "/state/log.%d" % rank
    if not io.exists(path):
        path = "/state/data.%d" % rank
    data = io.read_file(path)
    step = find_newest(io, lambda step: data == get_block(io, step, rank))
    if data != get_block(io, step, rank):
        fail("%s holds no step" % path)
    if bug != "unsynced_log":
        require_current(io, step, rank)
