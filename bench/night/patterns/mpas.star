# MPAS-Model issue 1424: a shared restart file per step, with a done marker.
# bug final_name: there is no marker, and a restart takes the newest file.
# bug no_sync: the upstream fix, a marker written last, which survives only a process kill.

def setup(io):
    io.mkdir("/mpas")

def run(io, rank):
    for step in all_steps:
        path = "/mpas/restart.%d.nc" % step
        file = open_shared(io, rank, path)
        write_block(io, file, rank * block_size, get_block(io, step, rank))
        close_shared(io, rank, file, sync = bug == None)
        if rank == 0 and bug != "final_name":
            if bug == None:
                io.fsync_dir("/mpas")
            io.close(io.create(path + ".done", stripe_count = 1))
            if bug == None:
                io.fsync_dir("/mpas")
                mark_saved(io, step)

def check(io):
    suffix = "" if bug == "final_name" else ".done"
    step = find_newest(io, lambda step: io.exists("/mpas/restart.%d.nc%s" % (step, suffix)))
    if bug == None:
        require_current(io, step)
    if step:
        expect_shared_file(io, "/mpas/restart.%d.nc" % step, 0, step)
