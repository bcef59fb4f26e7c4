SYNC_PREVIEW = 1
SYNC_STATE = 0

def setup(io):
    for path in ["/preview", "/state"]:
        io.write(io.create(path), 0, io.pattern(path, 100))

def run(io, rank):
    io.close(io.create("/started"))

def restart(io):
    for path, is_synced in [("/preview", SYNC_PREVIEW), ("/state", SYNC_STATE)]:
        file = io.create(path + ".tmp")
        io.write(file, 0, io.read_file(path))
        if is_synced:
            io.fsync(file)
        io.rename(path + ".tmp", path)

def check(io):
    io.expect("/preview", 0, io.pattern("/preview", 100))
    io.expect("/state", 0, io.pattern("/state", 100))
