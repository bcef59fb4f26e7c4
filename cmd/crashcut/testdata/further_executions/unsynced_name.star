HAS_BUG = True
ranks = 2
DIRECTORIES = ["/output", "/logs", "/catalog"]

def setup(io):
    for directory in DIRECTORIES:
        io.mkdir(directory)

def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)

def run(io, rank):
    if rank == 0:
        write_file(io, "/output/field.tmp", io.pattern("field", 9000))
        io.rename("/output/field.tmp", "/output/field")
        io.fsync_dir("/output")
    else:
        while not io.exists("/output/field"):
            pass
        if not HAS_BUG:
            io.fsync_dir("/output")
        write_file(io, "/catalog/entry", io.sha256(io.read_file("/output/field")))

def check(io):
    if io.exists("/catalog/entry"):
        io.expect("/output/field", 0, io.pattern("field", 9000))
