# Files and directories move between metadata servers, and their old names are used again.
def setup(io):
    for name in ["/a", "/b", "/a/d"]:
        io.mkdir(name)
    for name in ["/a/f", "/b/f", "/a/d/f"]:
        io.write(io.create(name, stripe_count = 1), 0, io.pattern(name, 100))

def run(io, rank):
    io.attempt(io.rename, "/a/f", "/b/f")
    io.attempt(io.create, "/a/f")
    io.attempt(io.rename, "/a/d", "/b/d")
    io.attempt(io.rename, "/b/f", "/a/g")
    for name in ["/a", "/b"]:
        retry_call(io, io.fsync_dir, name)
