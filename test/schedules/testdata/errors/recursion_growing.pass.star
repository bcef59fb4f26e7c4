ranks = 2
def setup(io):
    io.create("/f")
def run(io, rank):
    if rank == 0:
        def wait(count):
            if io.size("/f") < 4:
                count > 0 or raise_timeout("timeout")
                wait(count - 1)
        wait(2)
    if rank >= 1:
        f = io.open("/f")
        for index in range(4):
            io.write(f, index, "x")
