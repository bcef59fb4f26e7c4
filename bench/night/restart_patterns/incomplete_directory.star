# Each step has a directory, which holds a lock file until all ranks have written. The restart deletes the locked and the empty ones.
# bug no_sync: the parts are not synced before the lock is removed.
# bug lock_removed_first: the restart deletes the lock before the parts, which needs a second crash.

def setup(io):
    io.mkdir("/steps")

def run(io, rank):
    for step in all_steps:
        directory = "/steps/%d" % step
        if rank == 0:
            io.mkdir(directory)
            io.close(io.create(directory + "/lock"))
            io.fsync_dir(directory)
            io.fsync_dir("/steps")
        io.barrier()
        write_file(io, "%s/part.%d" % (directory, rank), get_block(io, step, rank), sync = bug != "no_sync")
        io.barrier()
        if rank == 0:
            io.fsync_dir(directory)
            io.unlink(directory + "/lock")
            io.fsync_dir(directory)
            mark_saved(io, step)

def restart(io):
    for step in io.list_dir("/steps"):
        directory = "/steps/" + step
        names = io.list_dir(directory)
        if "lock" in names or not names:
            for name in names:
                if name != "lock" or bug == "lock_removed_first":
                    io.unlink(directory + "/" + name)
            io.fsync_dir(directory)
            io.attempt(io.unlink, directory + "/lock")
            io.rmdir(directory)

def check(io):
    step = max([0] + [int(name) for name in io.list_dir("/steps")])
    require_current(io, step)
    if step > 0:
        expect_rank_files(io, "/steps/%d/part." % step, step)
