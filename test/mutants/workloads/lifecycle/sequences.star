# Replaces one name twice without a sync, moves another below two new directories, and uses the largest stripe size.
def setup(io):
    io.mkdir("/a")
    io.create("/a/f")
    io.create("/a/g")

def run(io, rank):
    for _ in range(2):
        io.create("/a/f.tmp")
        io.rename("/a/f.tmp", "/a/f")
    io.mkdir("/x")
    io.mkdir("/x/y")
    io.rename("/a/g", "/x/y/g")
    io.write(io.create("/wide", stripe_size = 16 << 20), 0, "data")
