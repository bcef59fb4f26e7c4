# A later iteration finds no file between the two renames, which only the first iteration enables.
def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)

ranks = 2
def setup(io):
    write_file(io, "/config", '{"dt": 1}')
def run(io, rank):
    if rank == 0:
        for step in range(4):
            config = json.decode(str(io.read_file("/config")))
            write_file(io, "/output.%d" % step, str(config["dt"]))
    else:
        if not io.exists("/output.0"):
            return
        write_file(io, "/config.new", '{"dt": 2}')
        io.rename("/config", "/config.old")
        io.rename("/config.new", "/config")
