def run(io, rank):
    io.unlink("/" + io.list_dir("/")[0])
    io.fsync_dir("/")
    if io.read_file("/kept") != io.pattern("kept", 1000000):
        fail("/kept has other content")
