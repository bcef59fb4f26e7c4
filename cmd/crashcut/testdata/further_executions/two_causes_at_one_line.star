# One line rejects a lost log, which every execution has, and a listing that needs ranks 1, 3 and 5 to run ahead.
ranks = 7

def setup(io):
    io.mkdir("/flags")

def run(io, rank):
    io.create("/flags/%d" % rank)
    io.barrier()
    if rank == 0:
        io.fsync_dir("/flags")
        io.create("/log")
        # The sync is missing.
        io.mark("logged")

def check(io):
    if io.list_dir("/flags") == ["1", "3", "5"] or io.reached("logged") and not io.exists("/log"):
        fail("inconsistent files")
