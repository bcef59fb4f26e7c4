# One file of each fate: shrunk inside a page, appended to, moved to the other metadata server, and removed.
def write_file(io, path):
    file = io.create(path, stripe_count = 2, stripe_size = 4096)
    io.write(file, 0, io.pattern(path, 9000))
    io.fsync(file)
    return file

def setup(io):
    io.mkdir("/a")
    io.mkdir("/b")
    for name in ["shrunk", "moved", "removed"]:
        write_file(io, "/a/" + name)

def run(io, rank):
    file = io.open("/a/shrunk")
    io.truncate(file, 100)
    io.fsync(file)
    io.write(file, 100, io.pattern("append", 9000))
    io.fsync(file)
    io.rename("/a/moved", "/b/moved")
    io.unlink("/a/removed")
    write_file(io, "/b/new")
    io.fsync_dir("/a")
