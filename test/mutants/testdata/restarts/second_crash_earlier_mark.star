def write_synced(io, file, data):
    io.write(file, 0, data)
    io.fsync(file)

def setup(io):
    write_synced(io, io.create("/state"), "old")

def run(io, rank):
    io.mark("started")
    write_synced(io, io.create("/journal"), "new")
    io.fsync_dir("/")
    io.mark("committed")
    io.mkdir("/unrelated")
    write_synced(io, io.open("/state"), "new")
    io.unlink("/journal")

def restart(io):
    if not io.exists("/journal"):
        return
    if io.holds("/journal", 0, "new"):
        io.write(io.open("/state"), 0, "new")  # Bug: no fsync before the journal is removed.
    io.unlink("/journal")

def check(io):
    if io.reached("committed") or not io.holds("/state", 0, "old"):
        io.expect("/state", 0, "new")
