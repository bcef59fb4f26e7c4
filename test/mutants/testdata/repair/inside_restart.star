# Insertions: 2. Only a second crash fails, and with its sync a kill of the job alone still does.
def get_state(io, version):
    return io.pattern(version, 8192)

def write_synced(io, file, version):
    io.write(file, 0, get_state(io, version))
    io.fsync(file)

def setup(io):
    write_synced(io, io.create("/state"), "old")

def run(io, rank):
    write_synced(io, io.create("/journal"), "new")
    io.fsync_dir("/")
    io.mark("committed")
    write_synced(io, io.open("/state"), "new")
    io.unlink("/journal")

def restart(io):
    if not io.exists("/journal"):
        return
    if io.holds("/journal", 0, get_state(io, "new")):
        state = io.open("/state")
        io.write(state, 0, io.read_file("/journal"))
    io.unlink("/journal")

def check(io):
    if io.reached("committed") or not io.holds("/state", 0, get_state(io, "old")):
        io.expect("/state", 0, get_state(io, "new"))
