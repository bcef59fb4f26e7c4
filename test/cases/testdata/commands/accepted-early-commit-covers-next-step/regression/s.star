def write_synced(io, path):
    file = io.create(path)
    io.write(file, 0, io.pattern(path, 100))
    io.fsync(file)
    io.fsync_dir("/")

def run(io, rank):
    for step in range(3):
        write_synced(io, "/state.%d" % step)
        io.close(io.create("/COMMIT.%d" % (step + 1)))
        write_synced(io, "/preview.%d" % step)

def check(io):
    for step in range(3):
        if io.exists("/COMMIT.%d" % step):
            for path in ["/state.%d" % step, "/preview.%d" % step]:
                io.expect(path, 0, io.pattern(path, 100))
