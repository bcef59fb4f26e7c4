# Several writes and files share a server. No call may consume the error of another.
def setup(io):
    for name in ["/first", "/second"]:
        io.write(io.create(name, stripe_count = 2, stripe_size = 4096), 0, io.pattern(name, 8192))

def run(io, rank):
    files = [io.open("/first"), io.open("/second")]
    for offset in [3000, 4000]:
        for index, file in enumerate(files):
            io.attempt(io.write, file, offset, io.pattern("%d at %d" % (index, offset), 2000))
    for file in files:
        retry_call(io, io.fsync, file)
