# A resent rename or unlink must not act on the file that another rank has created under that name since.
ranks = 2

def setup(io):
    for name in ["/renamed", "/removed"]:
        io.create(name)

def run(io, rank):
    for name in ["/renamed", "/removed"]:
        if rank == 1:
            for _ in range(8):
                if not io.exists(name):
                    io.create(name)
                    break
        elif name == "/renamed":
            io.attempt(io.rename, name, "/kept")
        else:
            io.attempt(io.unlink, name)
        io.barrier()
    retry_call(io, io.fsync_dir, "/")
