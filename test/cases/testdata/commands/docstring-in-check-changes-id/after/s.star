def run(io, rank):
    io.close(io.create("/f"))
def check(io):
    """Requires the file."""
    if not io.exists("/g"):
        fail("no file")
