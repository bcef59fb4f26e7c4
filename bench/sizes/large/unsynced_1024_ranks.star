# 1,024 ranks, 1 GiB and about 10,000 calls. No rank syncs its file before the marker of the step, which is a finding.
ranks = 1024
STEP_COUNT = 2
FILE_SIZE = 512 * 1024

def get_path(step, name):
    return "/step-%d/%s" % (step, name)

def run(io, rank):
    for step in range(STEP_COUNT):
        if rank == 0:
            io.mkdir("/step-%d" % step)
            io.fsync_dir("/")
        io.barrier()
        path = get_path(step, rank)
        file = io.create(path)
        io.write(file, 0, io.pattern(path, FILE_SIZE))
        io.close(file)
        io.barrier()
        if rank == 0:
            io.fsync_dir("/step-%d" % step)
            io.close(io.create(get_path(step, "done")))

def check(io):
    io.for_each(range(ranks), check_rank)

def check_rank(io, rank):
    for step in range(STEP_COUNT):
        if io.exists(get_path(step, "done")):
            path = get_path(step, rank)
            io.expect(path, 0, io.pattern(path, FILE_SIZE))
