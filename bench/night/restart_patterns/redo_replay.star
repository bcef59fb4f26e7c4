# Each rank updates its state in place behind a checksummed redo log. The restart copies a valid log into the state.
# bug unsynced_log: the overwrite starts before the log is durable.
# bug unsynced_replay: the restart removes the log before its copy is durable, which needs a second crash.

def setup(io):
    io.mkdir("/state")
    for rank in range(ranks):
        write_file(io, "/state/data.%d" % rank, get_block(io, 0, rank))

def run(io, rank):
    file = io.open("/state/data.%d" % rank)
    for step in all_steps:
        data = get_block(io, step, rank)
        write_file(io, "/state/log.%d" % rank, encode_u32(io.crc32(data)) + data, sync = bug != "unsynced_log")
        io.fsync_dir("/state")
        mark_saved(io, step, rank)
        write_block(io, file, 0, data)
        io.fsync(file)
        io.unlink("/state/log.%d" % rank)
    io.close(file)

def restart(io):
    for name in io.list_dir("/state"):
        if name.startswith("log."):
            log = io.read_file("/state/" + name)
            if len(log) == 4 + block_size and log[:4] == encode_u32(io.crc32(log[4:])):
                # A killed job may have left the log unsynced.
                io.fsync(io.open("/state/" + name))
                io.fsync_dir("/state")
                file = io.open("/state/data." + name.removeprefix("log."))
                io.write(file, 0, log[4:])
                if bug != "unsynced_replay":
                    io.fsync(file)
                io.close(file)
            io.unlink("/state/" + name)

def check(io):
    io.for_each(range(ranks), check_state)

def check_state(io, rank):
    path = "/state/data.%d" % rank
    step = find_newest(io, lambda step: io.holds(path, 0, get_block(io, step, rank)))
    io.expect(path, 0, get_block(io, step, rank))
    require_current(io, step, rank)
