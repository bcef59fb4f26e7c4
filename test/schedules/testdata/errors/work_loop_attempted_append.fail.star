ranks = 2
def touch(io, path):
    io.close(io.create(path))
def append_line(io, line):
    file = io.open("/log")
    io.write(file, io.size("/log"), line)
def run(io, rank):
    if rank == 0:
        return touch(io, "/log")
    for step in range(3):
        error = io.attempt(append_line, io, "step\n")
    error and fail("the last line is missing")
