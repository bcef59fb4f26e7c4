def setup(io):
    io.mkdir("/out")
def run(io, rank):
    for step in range(20):
        io.mkdir("/done%d" % step)
        if step == 9:
            io.mkdir("/stage")
            io.rename("/stage", "/result")
def restart(io):
    if io.exists("/stage"):
        io.rename("/stage", "/out")
    for step in range(20):
        if not io.exists("/done%d" % step):
            io.mkdir("/done%d" % step)
