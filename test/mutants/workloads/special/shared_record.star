# One fsync is missing before the count. Two functions write the record, and its loss breaks two checks.
ranks = 2
size = 5000

def setup(io):
    io.close(io.create("/history"))

def write_header(io, file, rank):
    io.write(file, 4096 + rank * 2 * size, io.pattern("header", size))

def write_values(io, file, rank):
    io.write(file, 4096 + (rank * 2 + 1) * size, io.pattern("values", size))

def run(io, rank):
    file = io.open("/history")
    write_header(io, file, rank)
    write_values(io, file, rank)
    io.barrier()
    if rank == 0:
        io.write(file, 0, "1")
        io.mark("counted")

def check(io):
    if io.holds("/history", 0, "1") or io.reached("counted"):
        io.for_each(range(2 * ranks), check_part)

def check_part(io, index):
    io.expect("/history", 4096 + index * size, io.pattern("values" if index % 2 else "header", size))
