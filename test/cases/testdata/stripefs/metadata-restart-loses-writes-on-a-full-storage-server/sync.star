def run(io, rank):
    io.fsync(io.open("/file"))
    if io.read_file("/file") != bytes("x" * 40960):
        fail("/file has other bytes")
