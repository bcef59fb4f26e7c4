def save_status(io, name, is_done):
    file = io.create("/status.tmp")
    io.write(file, 0, "done" if is_done else "running")
    io.fsync(file)
    io.rename("/status.tmp", name)
    io.fsync_dir("/")
def run(io, rank):
    save_status(io, "/status", False)
    io.write(io.create("/data"), 0, "new")
    save_status(io, "/status", True)
def check(io):
    if io.exists("/status") and io.read_file("/status") == b"done" and io.read_file("/data") != b"new":
        fail("incomplete data")
