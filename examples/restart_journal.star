# An update in place behind a redo journal. After a crash, restart finishes the update, and may crash itself.
def get_state(io, version):
    return io.pattern(version, 64 * 1024)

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
    io.syncfs()  # A killed job may have left the journal unsynced.
    if not io.exists("/journal"):
        return
    if io.holds("/journal", 0, get_state(io, "new")):
        state = io.open("/state")
        io.write(state, 0, io.read_file("/journal"))
        io.fsync(state)
    io.unlink("/journal")

def check(io):
    if io.reached("committed") or not io.holds("/state", 0, get_state(io, "old")):
        io.expect("/state", 0, get_state(io, "new"))
