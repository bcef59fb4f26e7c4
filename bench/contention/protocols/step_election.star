# In each step, the first rank that creates a directory commits for all. With the bug, it does not wait for their parts.
def setup(io):
    create_directories(io, ["elections"])

def run(io, rank):
    for step in range(step_count):
        is_leader = io.attempt(io.mkdir, "/elections/%d" % step) == None
        write_part(io, step, rank)
        if not has_bug:
            io.barrier()
        if is_leader:
            io.mkdir("/commits/%d" % step)
            io.fsync_dir("/commits")
        io.barrier()

def check(io):
    expect_committed_parts(io)
