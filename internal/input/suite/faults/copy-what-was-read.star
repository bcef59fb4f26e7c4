# A read, a size or a listing may fail, but must not turn an error into a result.
def setup(io):
    io.mkdir("/input")
    io.write(io.create("/input/file", stripe_count = 2, stripe_size = 4096), 0, io.pattern("input", 5000))
    io.create("/output", stripe_count = 1)

def run(io, rank):
    results = [io.exists("/input/file"), io.size("/input/file"), io.list_dir("/input")]
    results.append(io.read_file("/input/file") == io.pattern("input", 5000))
    results.append(io.read_file("/input/file", 0, 100) == io.pattern("input", 100))
    output = io.open("/output")
    io.write(output, 0, str(results))
    io.fsync(output)
    io.mark("copied")

def check(io):
    if io.reached("copied"):
        io.expect("/output", 0, str([True, 5000, ["file"], True, True]))
