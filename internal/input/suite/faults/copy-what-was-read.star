# A read, a size or a listing may fail, but must not turn an error into a result.
def setup(io):
    io.mkdir("/input")
    io.write(io.create("/input/file", stripe_count = 2, stripe_size = 4096), 0, io.pattern("input", 9000))
    io.create("/output", stripe_count = 1)

def run(io, rank):
    results = [io.exists("/input/file"), io.size("/input/file"), io.list_dir("/input")]
    results.append(io.read_file("/input/file") == io.pattern("input", 9000))
    for start, end in [(0, 100), (100, 5000), (5000, 9000)]:
        results.append(io.read_file("/input/file", start, end - start) == io.pattern("input", 9000)[start:end])
    output = io.open("/output")
    io.write(output, 0, str(results))
    io.fsync(output)
    io.mark("copied")

def check(io):
    if io.reached("copied"):
        io.expect("/output", 0, str([True, 9000, ["file"]] + [True] * 4))
