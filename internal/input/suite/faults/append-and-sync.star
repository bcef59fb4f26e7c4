# A failed sync is repeated, and each later one must cover all earlier writes.
def run(io, rank):
    file = io.create("/log", stripe_count = 2, stripe_size = 4096)
    retry_call(io, io.fsync_dir, "/")
    for index in range(3):
        retry_call(io, io.write, file, 3000 * index, io.pattern("record %d" % index, 3000))
        retry_call(io, io.fsync, file)
    io.close(file)
