SIZE = 2000000

def save_state(io):
    file = io.create("/state.tmp")
    io.write(file, 0, io.pattern("state", SIZE))
    io.fsync(file)
    io.close(file)
    io.rename("/state.tmp", "/state")
    io.fsync_dir("/")

def run(io, rank):
    save_state(io)

def restart(io):
    if not io.exists("/state"):
        save_state(io)

def check(io):
    io.expect("/state", 0, io.pattern("state", SIZE))
