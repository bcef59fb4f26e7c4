def retry(function, *arguments):
    return function(*arguments)
def run(io, rank):
    f = retry(io.create, "/x")
    io.write(f, 0, "hello")
    io.fsync(f)
    io.close(f)
    io.rename("/x", "/y")
def check(io):
    if io.exists("/y"):
        io.expect("/y", 0)
