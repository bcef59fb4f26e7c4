def write_file(io, path, data):
    handle = io.create(path)
    io.write(handle, 0, data)
    io.fsync(handle)
    io.close(handle)

def save_step(io):
    io.mkdir("/step")
    write_file(io, "/step/shard", "data")
    io.fsync_dir("/step")
    io.fsync_dir("/")
    write_file(io, "/latest.tmp", "1")
    io.rename("/latest.tmp", "/latest")

def setup(io):
    write_file(io, "/latest", "0")

def run(io, rank):
    save_step(io)

def restart(io):
    if io.read_file("/latest") == b"0":
        save_step(io)
    write_file(io, "/restart.log", "resumed")

def check(io):
    io.expect("/step/shard", 0, "data")
