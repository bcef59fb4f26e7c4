ranks = 2
def lock(io):
    io.mkdir("/lock")
def run(io, rank):
    for step in range(2):
        delays = [1, 2]
        while True:
            error = io.attempt(lock, io)
            if error == None:
                break
            delays or raise_timeout("timeout")
            delays = delays[1:]
        io.close(io.create("/out%d.%d" % (rank, step)))
        io.rmdir("/lock")
