def run(io, rank):
    file = io.create("/second")
    io.write(file, 10, "end")
    io.fsync(file)
    print("has other file" if "other file" in str(io.read_file("/second")) else "has a hole", io.list_dir("/"))
