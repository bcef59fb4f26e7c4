def run(io, rank):
    io.create("/a")
    io.create("/b")
def check(io):
    if io.exists("/b") and not io.exists("/a"): return False
