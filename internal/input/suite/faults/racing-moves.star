# Two ranks move one file to the other metadata server. A restart must keep the locks that let only one succeed.
ranks = 2

def setup(io):
    for name in ["/a", "/b"]:
        io.mkdir(name)
    io.write(io.create("/a/f", stripe_count = 1), 0, io.pattern("content", 100))

def run(io, rank):
    io.attempt(io.rename, "/a/f", ["/b/f", "/f"][rank])
