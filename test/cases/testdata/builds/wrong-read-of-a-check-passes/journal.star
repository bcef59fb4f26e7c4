step_count = 20

def publish_file(io, path, data):
    file = io.create("/temporary")
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)
    io.rename("/temporary", path)

def run(io, rank):
    publish_file(io, "/journal", b"head" + io.pattern("journal", 3000))
    io.unlink("/journal")
    for step in range(step_count):
        publish_file(io, "/field.%d" % step, io.pattern("field", 100000))

def check(io):
    if io.exists("/journal") and io.read_file("/journal", 4) != io.pattern("journal", 3000):
        fail("the journal is damaged")
    for step in range(step_count):
        if io.exists("/field.%d" % step):
            io.expect("/field.%d" % step, 0, io.pattern("field", 100000))
