COUNT = 11
FATAL = bytes("01001000000"[:COUNT])

def setup(io):
    io.write(io.create("/index"), 0, "valid")
    for index in range(COUNT):
        io.write(io.create("/flag%d" % index, stripe_count = 1), 0, "0" * 8192)

def run(io, rank):
    for index in range(COUNT):
        io.write(io.open("/flag%d" % index), 0, "1" * 8192)

def store_index(io, text):
    file = io.open("/index")
    io.write(file, 0, text)
    io.fsync(file)

def restart(io):
    if io.holds("/index", 0, FATAL):
        fail("an interrupted merge cannot be resumed")
    flags = b""
    for index in range(COUNT):
        flags += io.read_file("/flag%d" % index, 0, 1)
    store_index(io, flags)
    store_index(io, "valid")

def check(io):
    io.expect("/index", 0, "valid")
