def setup(io):
    io.close(io.create("/LOCK"))

def run(io, rank):
    io.unlink("/LOCK") #P
    io.mkdir("/next") #P
    io.fsync_dir("/")
    io.mark("done")
    io.close(io.create("/preview"))
    #Q
    io.fsync_dir("/")

def check(io):
    if io.reached("done"):
        if io.exists("/LOCK") or not io.exists("/next"):
            fail("the next run cannot start")
        if not io.exists("/preview"):
            fail("no preview")
