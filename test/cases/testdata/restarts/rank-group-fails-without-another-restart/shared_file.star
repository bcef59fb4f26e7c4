ranks = 4
STEP_COUNT = 8

def setup(io):
    io.mkdir("/out")

def replace_file(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.fsync(file)
    io.rename(path + ".tmp", path)
    io.fsync_dir("/out")

def run(io, rank):
    for step in range(STEP_COUNT):
        replace_file(io, "/out/field.%d" % rank, io.pattern("%d.%d" % (step, rank), 1000))
        io.barrier()
        if rank == 0:
            replace_file(io, "/out/manifest", str(step))

def restart(io, rank):
    io.attempt(io.unlink, "/out/field.%d.tmp" % rank)
    if rank == 0:
        io.attempt(io.unlink, "/out/manifest.tmp")

def check(io):
    if io.exists("/out/manifest.tmp"):
        fail("the temporary manifest remains")
