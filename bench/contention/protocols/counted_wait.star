# Rank 0 commits once it has counted the markers of all ranks. With the bug, it omits itself from the number, but has a marker too.
def setup(io):
    create_directories(io, ["markers.%d" % step for step in range(step_count)])

def run(io, rank):
    expected_count = ranks - 1 if has_bug else ranks
    for step in range(step_count):
        write_part(io, step, rank)
        io.close(io.create("/markers.%d/%d" % (step, rank)))
        if rank == 0:
            while len(io.list_dir("/markers.%d" % step)) < expected_count:
                pass
            io.mkdir("/commits/%d" % step)
            io.fsync_dir("/commits")

def check(io):
    expect_committed_parts(io)
