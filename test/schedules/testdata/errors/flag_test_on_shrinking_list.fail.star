ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        touch(io, "/input")
        return touch(io, "/pause")
    names = ["u", "v", "w"]
    while names:
        names.pop()
        if io.exists("/pause"):
            print("paused")
    io.read_file("/input")
