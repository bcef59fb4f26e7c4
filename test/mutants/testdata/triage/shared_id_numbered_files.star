def write_file(io, path, data):
    io.write(io.open(path), 0, data)

def setup(io):
    for path in ("/fort.6", "/fort.20", "/previous"):
        io.create(path)

def run(io, rank):
    write_file(io, "/fort.6", "log line")  # Accepted: the log may lose its last line.
    io.mark("logged")
    write_file(io, "/fort.20", "restart data")  # Bug: the previous restart file is removed before this one is durable.
    io.unlink("/previous")

def check(io):
    if io.reached("logged"):
        io.expect("/fort.6", 0, "log line")
    if not io.exists("/previous"):
        io.expect("/fort.20", 0, "restart data")
