def setup(io):
    io.mkdir("/p")
    io.mkdir("/q")

def run(io, rank):
    io.create("/x")

def restart(io):
    if io.exists("/p/new/last") and not io.exists("/p/first") and not io.exists("/q/second"):
        return False
    io.attempt(io.mkdir, "/p/new")
    io.create("/p/first")
    io.create("/q/second")
    io.create("/p/new/last")
