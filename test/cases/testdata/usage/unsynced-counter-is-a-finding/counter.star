def run(io, rank):
    file = io.create("/step.tmp")
    io.write(file, 0, "7")
    io.rename("/step.tmp", "/step")

def check(io):
    if io.exists("/step") and int(str(io.read_file("/step"))) != 7:
        fail("wrong step")
