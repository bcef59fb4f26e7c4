# On ext4 the fsync of the log also commits the earlier names, so the 40 inputs cannot be lost. The same line rejects a listing of
# /flags that needs ranks 1, 3 and 5 to run ahead of the others.
ranks = 7

def setup(io):
    io.mkdir("/flags")
    io.create("/log")

def save_inputs(io, rank, indexes):
    for index in indexes if rank == 0 else []:
        io.create("/input.%d" % index)
        file = io.open("/log")
        io.write(file, 4096 * index, "entry")
        io.fsync(file)
        io.mark("/input.%d" % index)
        io.fsync_dir("/")
    io.barrier()

def run(io, rank):
    save_inputs(io, rank, range(20))
    io.create("/flags/%d" % rank)
    io.barrier()
    io.mark("flags")
    io.barrier()
    io.fsync_dir("/flags")
    save_inputs(io, rank, range(20, 40))

def check(io):
    violations = [io.reached(path) and not io.exists(path) for path in ["/input.%d" % index for index in range(40)]]
    violations.insert(20, io.reached("flags") and io.list_dir("/flags") == ["1", "3", "5"])
    if any(violations):
        fail("inconsistent files")
