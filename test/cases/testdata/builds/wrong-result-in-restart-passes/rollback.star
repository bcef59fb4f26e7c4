def setup(io):
    io.write(io.create("/log"), 0, "a" * 100)
def run(io, rank):
    for index in range(30):
        io.write(io.create("/part%d" % index), 0, "x" * 9000)
        if index == 15:
            io.create("/rollback")
            io.unlink("/rollback")
def restart(io):
    if io.exists("/rollback"):
        file = io.open("/log")
        if io.size("/log") > 50:
            io.truncate(file, 50)
        io.write(file, io.size("/log"), "c" * 10)
        io.fsync(file)
def check(io):
    if io.exists("/rollback"):
        io.expect("/log", 50, "c" * 10)
