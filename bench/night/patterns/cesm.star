# CESM and E3SM: a shared restart file, and a pointer file that names it.
# bug pointer_first: the pointer is written in place before the restart file, with no fsync, as the coupler does.
# bug no_sync: the pointer is replaced durably, but the restart file is not synced.

def setup(io):
    io.mkdir("/case")

def run(io, rank):
    for step in all_steps:
        if rank == 0 and bug == "pointer_first":
            write_text(io, "/case/rpointer.cpl", format_number(step), sync = False)
        file = open_shared(io, rank, "/case/cpl.r.%d.nc" % step)
        write_block(io, file, rank * block_size, get_block(io, step, rank))
        close_shared(io, rank, file, sync = bug == None)
        if rank == 0 and bug != "pointer_first":
            io.fsync_dir("/case")
            replace_text(io, "/case", "rpointer.cpl", format_number(step))
            mark_saved(io, step)

def check(io):
    step = read_number(io, "/case/rpointer.cpl") if io.exists("/case/rpointer.cpl") else 0
    if bug != "pointer_first":
        require_current(io, step)
    if step:
        expect_shared_file(io, "/case/cpl.r.%d.nc" % step, 0, step)
