# Insertions: 1. No variable holds the handle.
def run(io, rank):
    for step in range(2):
        path = "/state.%d" % step
        io.write(io.create(path + ".tmp"), 0, "new")
        io.rename(path + ".tmp", path)

def check(io):
    for path in ["/state.0", "/state.1"]:
        if io.exists(path):
            io.expect(path, 0, "new")
