def run(io, rank):
    for index in range(20):
        file = io.create("/new%d" % index)
        io.write(file, 0, "written after recover")
        io.fsync(file)
    io.fsync_dir("/")
    print("/archive/old has %r" % io.read_file("/archive/old"))
    io.unlink("/archive/old")
    io.fsync_dir("/archive")
