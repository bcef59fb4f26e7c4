ranks = 2
def setup(io):
    io.create("/file")
def run(io, rank):
    if rank == 0:
        waited, delay = 0, 1
        while io.size("/file") < 6:
            waited += delay
            delay *= 2
            if waited > 3:
                fail("timeout")
    else:
        file = io.open("/file")
        for index in range(6):
            io.write(file, index, "x")
