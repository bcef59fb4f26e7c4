# Removes two durable files without a sync.
def setup(io):
    for path in ["/a", "/b"]:
        io.write(io.create(path), 0, io.pattern(path, 5000))

def run(io, rank):
    io.unlink("/a")
    io.unlink("/b")
