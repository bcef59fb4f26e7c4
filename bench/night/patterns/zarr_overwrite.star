# zarr-python issue 3411: each rank overwrites its own chunk, with no barrier.
# bug truncate_in_place: the chunk is truncated and written.
# bug no_sync: the upstream fix, a temporary file and a rename, which survives only a process kill.

def setup(io):
    io.mkdir("/array")
    for rank in range(ranks):
        write_file(io, "/array/%d" % rank, get_block(io, 0, rank))

def run(io, rank):
    path = "/array/%d" % rank
    for step in all_steps:
        if bug == "truncate_in_place":
            write_file(io, path, get_block(io, step, rank), sync = False)
            continue
        write_file(io, path + ".partial", get_block(io, step, rank), sync = bug == None)
        io.rename(path + ".partial", path)
        if bug == None:
            io.fsync_dir("/array")
            mark_saved(io, step, rank)

def check(io):
    io.for_each(range(ranks), check_chunk)

def check_chunk(io, rank):
    path = "/array/%d" % rank
    data = io.read_file(path)
    step = find_newest(io, lambda step: data == get_block(io, step, rank))
    if data != get_block(io, step, rank):
        fail("%s holds no step" % path)
    if bug == None:
        require_current(io, step, rank)
