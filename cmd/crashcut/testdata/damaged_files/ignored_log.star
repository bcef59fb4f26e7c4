def run(io, rank):
    for path in ["/a", "/log", "/b"]:
        file = io.create(path)
        io.write(file, 0, "data")
    io.fsync_dir("/")
    io.mark("x")

def check(io):
    if io.reached("x"):
        results = [io.holds(path, 0, "data") for path in ["/a", "/b"]]
        io.read_file("/log")
        if not all(results):
            fail("bad")
