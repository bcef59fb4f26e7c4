LINES = ["variable_%d=1\n" % index for index in range(400)]
def run(io, rank):
    data = io.create("/data")
    io.write(data, 0, "new")
    #SYNC
    file = io.create("/manifest.tmp")
    io.write(file, 0, "".join(LINES[:200])); io.write(file, len("".join(LINES[:200])), "".join(LINES[200:]))
    io.fsync(file)
    io.rename("/manifest.tmp", "/manifest")
def check(io):
    if io.exists("/manifest") and str(io.read_file("/manifest")).count("\n") == 400 and io.read_file("/data") != b"new":
        fail("incomplete data")
