def run(io, rank):
    f = io.create("/ta")
    io.write(f, 0, "hello")
    io.close(f)
    io.rename("/ta", "/a")
def check(io):
    errors = []
    io.for_each([{"e": errors}], function=cb)
    if errors:
        fail("x")
def cb(io, item):
    errors = item["e"]
    if io.exists("/a") and not io.holds("/a", 0, "hello"):
        errors.append(1)
