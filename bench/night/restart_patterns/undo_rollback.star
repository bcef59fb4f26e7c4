# Each rank saves a backup, overwrites its state and removes the backup. The restart renames a backup over the state.
# bug unsynced_backup: the backup gets its name before its data is durable.

def setup(io):
    io.mkdir("/state")
    for rank in range(ranks):
        write_file(io, "/state/%d" % rank, get_block(io, 0, rank))

def run(io, rank):
    path = "/state/%d" % rank
    for step in all_steps:
        write_file(io, path + ".tmp", get_block(io, step - 1, rank), sync = bug == None)
        io.rename(path + ".tmp", path + ".backup")
        io.fsync_dir("/state")
        write_file(io, path, get_block(io, step, rank))
        io.unlink(path + ".backup")
        io.fsync_dir("/state")
        mark_saved(io, step, rank)

def restart(io, rank):
    path = "/state/%d" % rank
    io.attempt(io.unlink, path + ".tmp")
    if io.attempt(io.rename, path + ".backup", path) == None:
        io.fsync_dir("/state")

def check(io):
    io.for_each(range(ranks), check_state)

def check_state(io, rank):
    data = io.read_file("/state/%d" % rank)
    step = find_newest(io, lambda step: data == get_block(io, step, rank))
    if data != get_block(io, step, rank):
        fail("the state of rank %d is of no step" % rank)
    require_current(io, step, rank)
