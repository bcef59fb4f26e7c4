# The read behind io.exists finds an empty file if it runs inside the second rewrite.
def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)

ranks = 2
def run(io, rank):
    if rank == 0:
        write_file(io, "/status", '{"state": "running"}')
        write_file(io, "/output", "x")
        write_file(io, "/status", '{"state": "done"}')
    elif io.exists("/output"):
        json.decode(str(io.read_file("/status")))
