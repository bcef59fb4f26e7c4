def run(io, rank):
    io.close(io.create("/f"))
def check(io):
    if not io.exists("/g"):
        fail("no file")
