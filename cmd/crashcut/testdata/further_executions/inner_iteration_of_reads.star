# The two inner fields differ only if the write lies between their reads.
ranks = 2
def setup(io):
    io.write(io.create("/grid"), 0, "[11]")
def run(io, rank):
    file = io.open("/grid")
    if rank == 0:
        for index in range(12):
            io.create("/scratch.%d" % index)
        io.write(file, 0, "[22]")
    else:
        fields = [str(io.read(file, offset, 1)) for offset in range(4)]
        io.write(io.create("/summary"), 0, "".join(fields))
def check(io):
    if io.holds("/summary", 0, "[12]"):
        fail("the summary mixes two steps")
