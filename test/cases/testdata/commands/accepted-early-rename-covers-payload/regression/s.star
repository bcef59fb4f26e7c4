def run(io, rank):
    file = io.create("/state.tmp")
    io.fsync(file)
    io.rename("/state.tmp", "/state")
    io.write(file, 4096, "timestamp")
    io.write(file, 0, io.pattern("payload", 100))
    io.fsync(file)

def check(io):
    if io.exists("/state"):
        if not io.holds("/state", 0, io.pattern("payload", 100)):
            fail("payload lost")
        if not io.holds("/state", 4096, "timestamp"):
            fail("timestamp lost")
