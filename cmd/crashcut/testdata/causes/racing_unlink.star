ranks = 2

def write_file(io, path, data):
    handle = io.create(path)
    io.write(handle, 0, data)
    io.fsync(handle)
    io.close(handle)

def run(io, rank):
    if rank == 0:
        write_file(io, "/upload", "data")
        io.rename("/upload", "/chunk")
    elif io.exists("/chunk"):
        io.unlink("/chunk")
    io.barrier()
    if rank == 0:
        io.fsync_dir("/")
        io.close(io.create("/committed"))

def check(io):
    if io.exists("/committed"):
        io.expect("/chunk", 0, "data")
