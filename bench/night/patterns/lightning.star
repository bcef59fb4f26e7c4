# pytorch-lightning issue 1150: each ensemble member keeps only its newest checkpoint, with no barrier.
# bug unlink_first: the old checkpoint is unlinked before the new one is written.
# bug no_sync: the upstream fix, writing first, which survives only a process kill.

def setup(io):
    for rank in range(ranks):
        io.mkdir("/member%d" % rank)

def get_path(step, rank):
    return "/member%d/epoch=%d.ckpt" % (rank, step)

def run(io, rank):
    for step in all_steps:
        if step > 1 and bug == "unlink_first":
            io.unlink(get_path(step - 1, rank))
        write_file(io, get_path(step, rank) + ".part", get_block(io, step, rank), sync = bug != "no_sync")
        io.rename(get_path(step, rank) + ".part", get_path(step, rank))
        if bug != "no_sync":
            io.fsync_dir("/member%d" % rank)
            mark_saved(io, step, rank)
        if step > 1 and bug != "unlink_first":
            io.unlink(get_path(step - 1, rank))

def check(io):
    io.for_each(range(ranks), check_member)

def check_member(io, rank):
    step = find_newest(io, lambda step: io.exists(get_path(step, rank)))
    if bug != "no_sync":
        require_current(io, step, rank)
    if step:
        io.expect(get_path(step, rank), 0, get_block(io, step, rank))
