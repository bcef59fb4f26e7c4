# Only the fourth of six updates is promised to be durable, and restart does not sync what it replays.
IS_SYNCED = False

def write_synced(io, file, data):
    io.write(file, 0, data)
    io.fsync(file)

def setup(io):
    write_synced(io, io.create("/state"), "0")

def run(io, rank):
    for step in range(1, 7):
        write_synced(io, io.create("/journal.tmp"), str(step))
        io.rename("/journal.tmp", "/journal")
        io.fsync_dir("/")
        io.mark("committed %d" % step)
        write_synced(io, io.open("/state"), str(step))
        io.unlink("/journal")

def restart(io):
    if io.exists("/journal"):
        state = io.open("/state")
        io.write(state, 0, io.read_file("/journal"))
        if IS_SYNCED:
            io.fsync(state)
        io.unlink("/journal")

def check(io):
    if io.reached("committed 4") and not io.reached("committed 5") and io.read_file("/state") < b"4":
        fail("step 4 is lost")
