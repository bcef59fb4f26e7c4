ranks = 2

def setup(io):
    io.mkdir("/output")

def run(io, rank):
    path = "/output/field.%d" % rank
    if io.exists(path):
        return
    file = io.create(path + ".tmp")
    io.write(file, 0, io.pattern(path, 1000))
    io.fsync(file)
    io.close(file)
    io.rename(path + ".tmp", path)

def check(io):
    io.for_each(range(ranks), check_field)

def check_field(io, rank):
    path = "/output/field.%d" % rank
    if io.exists(path):
        io.expect(path, 0, io.pattern(path, 1000))
