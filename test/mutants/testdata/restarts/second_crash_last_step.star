# Only the last of six large updates is promised to be durable, and restart does not sync what it replays.
def write_step(io, file, step):
    io.write(file, 0, io.pattern(str(step), 2 << 20))
    io.fsync(file)

def setup(io):
    write_step(io, io.create("/state"), 0)

def run(io, rank):
    for step in range(1, 7):
        write_step(io, io.create("/journal.tmp"), step)
        io.rename("/journal.tmp", "/journal")
        io.fsync_dir("/")
        io.mark("committed %d" % step)
        write_step(io, io.open("/state"), step)
        io.unlink("/journal")
    io.create("/done")
    io.mark("done")

def restart(io):
    if io.exists("/journal"):
        state = io.open("/state")
        io.write(state, 0, io.read_file("/journal"))
        # io.fsync(state)
        io.unlink("/journal")

def check(io):
    if io.reached("committed 6"):
        io.expect("/state", 0, io.pattern("6", 2 << 20))
