# Both ranks can find no lock, and then read the same count.
ranks = 2
def setup(io):
    io.write(io.create("/count"), 0, "0")
def run(io, rank):
    for index in range(20 * rank):
        io.create("/other.%d" % index)
    while io.exists("/lock"):
        pass
    io.create("/lock")
    count = int(str(io.read_file("/count")))
    file = io.open("/count")
    io.write(file, 0, str(count + 1))
    io.fsync(file)
    io.attempt(io.unlink, "/lock")
    io.mark("added %d" % rank)
def check(io):
    if io.reached("added 0") and io.reached("added 1"):
        io.expect("/count", 0, "2")
