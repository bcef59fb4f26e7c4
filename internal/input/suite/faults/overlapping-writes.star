# Before each sync, a later write covers the start, the middle, the end or all of an earlier one.
def setup(io):
    io.create("/file", stripe_count = 1)

def run(io, rank):
    file = io.open("/file")
    for index, (offset, length) in enumerate([(0, 200), (200, 100), (300, 200), (0, 500)]):
        io.attempt(io.write, file, 500 * index + 100, io.pattern("earlier %d" % index, 300))
        io.attempt(io.write, file, 500 * index + offset, io.pattern("later %d" % index, length))
        io.attempt(io.fsync, file)
