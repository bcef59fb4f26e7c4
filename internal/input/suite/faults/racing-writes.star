# One rank can learn of a restart while the other has written its data, but not yet its size.
ranks = 2

def setup(io):
    io.create("/file", stripe_count = 1)

def run(io, rank):
    file = io.open("/file")
    for index in range(2):
        retry_call(io, io.write, file, 200 * index + 100 * rank, io.pattern("record %d of %d" % (index, rank), 100))
    retry_call(io, io.fsync, file)
