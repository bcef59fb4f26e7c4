# The usual atomic replacement, which stops at the first error.
def setup(io):
    io.write(io.create("/state", stripe_count = 1), 0, io.pattern("version 0", 100))

def replace_state(io, version):
    file = io.create("/state.tmp", stripe_count = 1)
    io.write(file, 0, io.pattern("version %d" % version, 100))
    io.fsync(file)
    io.close(file)
    io.rename("/state.tmp", "/state")
    io.fsync_dir("/")

def run(io, rank):
    for version in [1, 2]:
        retry_call(io, replace_state, io, version)
