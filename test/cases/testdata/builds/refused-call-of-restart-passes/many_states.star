def setup(io):
    io.mkdir("/out")
def run(io, rank):
    for step in range(40):
        file = io.create("/part%d" % step)
        io.write(file, 0, io.pattern(str(step), 20000))
        io.close(file)
        if step == 30:
            io.mkdir("/stage")
            io.rename("/stage", "/result")
def restart(io):
    if io.exists("/stage"):
        io.rename("/stage", "/out")
    for step in range(40):
        path = "/part%d" % step
        if io.exists(path) and not io.holds(path, 0, io.pattern(str(step), 20000)):
            io.unlink(path)
