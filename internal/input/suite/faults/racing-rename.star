# Another rank reuses a name between a rename and its resent request, or meets the locks of a killed rank.
ranks = 2

def setup(io):
    io.mkdir("/a")
    for name in ["/new", "/old"]:
        io.write(io.create(name, stripe_count = 1), 0, io.pattern(name, 100))

def run(io, rank):
    if rank == 0:
        io.attempt(io.rename, "/old", "/kept")
        io.attempt(io.rename, "/kept", "/a/kept")
    else:
        io.attempt(io.exists, "/old")
        io.attempt(io.rename, "/new", "/old")
    for name in ["/", "/a"]:
        retry_call(io, io.fsync_dir, name)
