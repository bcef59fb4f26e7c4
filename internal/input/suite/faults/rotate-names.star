# None of these calls is idempotent, and each name is used again before a sync.
def setup(io):
    io.mkdir("/logs")
    for name in ["/logs/current", "/logs/previous", "/logs/oldest"]:
        io.write(io.create(name, stripe_count = 1), 0, io.pattern(name, 100))

def run(io, rank):
    io.attempt(io.unlink, "/logs/oldest")
    io.attempt(io.rename, "/logs/previous", "/logs/oldest")
    io.attempt(io.rename, "/logs/current", "/logs/previous")
    retry_call(io, io.create, "/logs/current")
    retry_call(io, io.fsync_dir, "/logs")
    retry_call(io, io.create, "/logs/next")
    retry_call(io, io.fsync_dir, "/logs")
