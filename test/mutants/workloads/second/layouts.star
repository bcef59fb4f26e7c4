# One file per layout and size, each written, synced, overwritten, shrunk and extended.
FILES = [(1, 4096, 10000), (3, 4096, 30000), (10, 4096, 45000), (2, 16384, 70000), (2, 131072, 140000)]

def run(io, rank):
    io.mkdir("/model output")
    io.fsync_dir("/")
    for index, (stripe_count, stripe_size, size) in enumerate(FILES):
        file = io.create("/model output/field %d" % index, stripe_count=stripe_count, stripe_size=stripe_size)
        io.write(file, 0, io.pattern("field%d" % index, size))
        io.fsync(file)
        io.fsync_dir("/model output")
        io.write(file, 1000, io.pattern("update%d" % index, 300))
        io.truncate(file, 2500)
        io.fsync(file)
        io.truncate(file, size)
        io.fsync(file)
        io.close(file)

    sparse = io.create("/model output/sparse", stripe_count=4, stripe_size=4096)
    io.write(sparse, 0, b"\x00" * 4096 + io.pattern("header", 100))
    io.write(sparse, 37000, io.pattern("record", 100))
    io.truncate(sparse, 3 << 30)
    io.fsync(sparse)
    io.fsync_dir("/model output")
