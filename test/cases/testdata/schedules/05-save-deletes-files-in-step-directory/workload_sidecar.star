def publish_file(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)
    io.rename(path + ".tmp", path)
    io.fsync_dir(path.rpartition("/")[0] or "/")

def run(io, rank):
    io.mkdir("/run")
    io.mkdir("/run/step-1.checkpoint")
    publish_file(io, "/run/step-1.checkpoint/namelist", "settings")
    io.checkpoint("/run", 1, "data")
    io.mark("saved")
def check(io):
    if io.reached("saved"):
        io.expect("/run/step-1.checkpoint/namelist", 0, "settings")
