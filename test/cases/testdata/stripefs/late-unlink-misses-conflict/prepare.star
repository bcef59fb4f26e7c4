def run(io, rank):
    io.mkdir("/staging")  # It is on metadata1, and the root is on metadata0.
    for path in ["/local", "/staging/moved"]:
        io.write(io.create(path), 0, "old")
    io.rename("/staging/moved", "/moved")
    io.fsync_dir("/")
