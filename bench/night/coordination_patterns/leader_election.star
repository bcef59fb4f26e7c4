# After each step, the rank that makes the lock directory publishes the step. The restart removes the locks.
# bug no_sync: the ranks do not sync their files.
# bug no_barrier ranks>=2: the leader does not wait until all ranks have written.

def setup(io):
    io.mkdir("/run")
    io.mkdir("/locks")

def run(io, rank):
    for step in all_steps:
        write_file(io, "/run/step%d.%d" % (step, rank), get_block(io, step, rank), sync = bug != "no_sync")
        if bug != "no_barrier":
            io.barrier()
        is_leader = io.attempt(io.mkdir, "/locks/step%d" % step) == None
        if is_leader:
            io.fsync_dir("/run")
            replace_text(io, "/run", "latest", format_number(step))
            mark_saved(io, step)
        io.barrier()
        if is_leader:
            io.rmdir("/locks/step%d" % step)
            io.fsync_dir("/locks")

def restart(io):
    for step in all_steps:
        if io.exists("/locks/step%d" % step):
            io.rmdir("/locks/step%d" % step)
    io.fsync_dir("/locks")

def check(io):
    if io.list_dir("/locks"):
        fail("a lock remains after the restart")
    step = read_number(io, "/run/latest") if io.exists("/run/latest") else 0
    require_current(io, step)
    if step > 0:
        expect_rank_files(io, "/run/step%d." % step, step)
