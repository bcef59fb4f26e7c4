def run(io, rank):
    paths = ["/new%d" % index for index in range(20)]
    print([path for path in paths if io.attempt(io.read_file, path) != None or str(io.read_file(path)) != "written after recover"])
