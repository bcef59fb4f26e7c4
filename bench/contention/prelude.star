
def get_part(io, step, rank):
    return io.pattern("%d/%d/%d" % (seed, step, rank), part_size)

def write_durably(io, directory, name, data):
    file = io.create(directory + "/" + name)
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)
    io.fsync_dir(directory)

def write_part(io, step, rank):
    write_durably(io, "/parts", "%d.%d" % (step, rank), get_part(io, step, rank))

def expect_committed_parts(io):
    for step in range(step_count):
        if io.exists("/commits/%d" % step):
            for rank in range(ranks):
                io.expect("/parts/%d.%d" % (step, rank), 0, get_part(io, step, rank))

def create_directories(io, names):
    for name in ["parts", "commits"] + names:
        io.mkdir("/" + name)

