# The trace for `stages -unit-costs`: 256 MiB in 16 files.
ranks = 16

def run(io, rank):
    io.write(io.create("/data.%d" % rank), 0, io.pattern(str(rank), 16 << 20))
