step_count = 20
size = 4096

def setup(io):
    io.close(io.create("/data"))

def write_steps(io, first_step):
    data = io.open("/data")
    io.truncate(data, first_step * size)
    for step in range(first_step, step_count):
        io.write(data, step * size, io.pattern(str(step), size))
        io.fsync(data)
        position = io.create("/position.tmp")
        io.write(position, 0, str(step + 1))
        io.fsync(position)
        io.rename("/position.tmp", "/position")

def run(io, rank):
    write_steps(io, 0)

def restart(io):
    write_steps(io, int(str(io.read_file("/position"))) if io.exists("/position") else 0)

def check(io):
    for step in range(step_count):
        io.expect("/data", step * size, io.pattern(str(step), size))
