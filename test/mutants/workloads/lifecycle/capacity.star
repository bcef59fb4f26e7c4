# Writes into a large hole, removes a directory that a file has moved through, and has 20 dirty files.
def setup(io):
    for directory in ["/a", "/b", "/c"]:
        io.mkdir(directory)
    io.write(io.create("/a/f"), 0, "data")

def run(io, rank):
    sparse = io.create("/sparse", stripe_count = 1)
    io.write(sparse, 2 << 20, "end")
    io.fsync(sparse)
    io.write(sparse, 0, "start")

    io.rename("/a/f", "/c/f")
    io.unlink("/c/f")
    io.rmdir("/c")
    io.fsync_dir("/")

    files = [io.create("/b/%d" % index, stripe_size = 4096) for index in range(20)]
    for file in files:
        io.write(file, 0, io.pattern("data", 10 * 4096))
    io.fsync(files[0])
