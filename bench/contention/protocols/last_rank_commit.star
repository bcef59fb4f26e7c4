# Each rank counts the markers once, and commits if all exist. With the bug, its marker precedes its part.
def setup(io):
    create_directories(io, ["markers.%d" % step for step in range(step_count)])

def run(io, rank):
    for step in range(step_count):
        if not has_bug:
            write_part(io, step, rank)
        io.close(io.create("/markers.%d/%d" % (step, rank)))
        if has_bug:
            write_part(io, step, rank)
        if len(io.list_dir("/markers.%d" % step)) == ranks:
            io.attempt(io.mkdir, "/commits/%d" % step)
            io.fsync_dir("/commits")
        io.barrier()

def check(io):
    expect_committed_parts(io)
