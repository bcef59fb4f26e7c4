ranks = 8
def run(io, rank):
    if rank >= 0:
        prefix = "t%d." % rank
        io.create("/" + prefix + "tmp")
        for name in io.list_dir("/"):
            if name.startswith(prefix):
                io.unlink("/" + name)
