# The check reads 4 MiB that were not synced, and fails for one combination of four small records, which no kill leaves.
def setup(io):
    io.write(io.create("/records", stripe_count=1), 0, "0" * 4 * 4096)

def run(io, rank):
    for index in range(32):
        io.write(io.create("/bulk.%d" % index), 0, io.pattern("bulk %d" % index, 131072))
    file = io.open("/records")
    for version in ("1", "2"):
        io.write(file, 0, version * 4 * 4096)

def check(io):
    is_complete = [io.exists("/bulk.%d" % i) and io.read_file("/bulk.%d" % i) == io.pattern("bulk %d" % i, 131072) for i in range(32)]
    if all(is_complete) and io.read_file("/records") == bytes("".join([version * 4096 for version in ("2", "0", "1", "2")])):
        fail("mixed records")
