def run(io, rank):
    io.mkdir("/work")  # It is on metadata1, and the root is on metadata0.
    file = io.create("/draft")
    io.write(file, 0, "result")
    io.fsync(file)
    io.rename("/draft", "/work/draft")  # Its size stays on metadata0.
    io.fsync_dir("/work")
    io.fsync_dir("/")
