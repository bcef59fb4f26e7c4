def write_file(io, path, is_synced = True):
    file = io.create(path)
    io.write(file, 0, "new")
    if is_synced:
        io.fsync(file)
    io.close(file)

def run(io, rank):
    write_file(io, "/so2") # first
    write_file(io, "/so4") # second
    io.fsync_dir("/")
    io.mark("saved")

def check(io):
    if io.reached("saved"):
        io.expect("/so2", 0, "new")
        io.expect("/so4", 0, "new")
