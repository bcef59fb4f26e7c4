# New directories get files, and are removed again.
def write_file(io, path):
    file = io.create(path, stripe_count = 1)
    io.write(file, 0, io.pattern(path, 100))
    io.fsync(file)

def run(io, rank):
    retry_call(io, io.mkdir, "/a")
    retry_call(io, io.mkdir, "/a/b")
    retry_call(io, write_file, io, "/a/b/f")
    retry_call(io, write_file, io, "/g")
    for name in ["/", "/a", "/a/b"]:
        retry_call(io, io.fsync_dir, name)
    retry_call(io, io.unlink, "/a/b/f")
    retry_call(io, io.rmdir, "/a/b")
    retry_call(io, io.fsync_dir, "/a")
