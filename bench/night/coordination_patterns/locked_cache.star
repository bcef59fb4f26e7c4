# The rank that makes an entry's lock directory fills the cache, and the others poll for the entry. Each rank then
# writes its output. The restart removes the locks, and fills the entries that were locked but not published.
# bug no_sync: the entry is not synced before its rename.
# bug restart_in_place: the restart writes the entry under its final name.

def get_entry(step):
    return "/cache/entry%d" % step

def fill_entry(io, step):
    write_file(io, get_entry(step) + ".tmp", get_block(io, step, ranks), sync = bug != "no_sync")
    io.rename(get_entry(step) + ".tmp", get_entry(step))
    io.fsync_dir("/cache")

def setup(io):
    io.mkdir("/cache")
    io.mkdir("/output")

def run(io, rank):
    for step in all_steps:
        if io.attempt(io.mkdir, get_entry(step) + ".lock") == None:
            fill_entry(io, step)
        while not io.exists(get_entry(step)):
            pass
        write_file(io, "/output/step%d.%d" % (step, rank), get_block(io, step, rank))
        io.barrier()

def restart(io):
    for step in all_steps:
        if not io.exists(get_entry(step) + ".lock"):
            continue
        if bug == "restart_in_place" and not io.exists(get_entry(step)):
            write_file(io, get_entry(step), get_block(io, step, ranks))
        elif not io.exists(get_entry(step)):
            fill_entry(io, step)
        io.rmdir(get_entry(step) + ".lock")
    io.fsync_dir("/cache")

def check_entry(io, step):
    if io.exists(get_entry(step) + ".lock"):
        fail("a lock remains after the restart")
    if io.exists(get_entry(step)):
        io.expect(get_entry(step), 0, get_block(io, step, ranks))

def check(io):
    io.for_each(all_steps, check_entry)
