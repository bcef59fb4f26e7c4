ranks = 2
file_count = 20

def run(io, rank):
    for index in range(file_count):
        file = io.create("/field.%d.%d" % (rank, index))
        io.write(file, 0, "data")
        io.fsync(file)
        io.close(file)
    io.barrier()
    first = None
    if rank == 0:
        for index in range(3):
            io.close(io.create("/log.%d" % index))
        file = io.create("/status")
        io.write(file, 0, "busy")
        io.write(file, 0, "done")
        io.close(file)
    elif io.exists("/status"):
        io.read_file("/status")
    io.barrier()
    if io.read_file("/status") != b"done":
        fail("the status is stale")
