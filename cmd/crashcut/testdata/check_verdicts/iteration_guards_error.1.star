def setup(io):
    io.create("/a")

def run(io, rank):
    io.write(io.open("/a"), 0, "abc")

def verify_file(io, name):
    if io.size("/" + name) == 0:
        fail("empty")

def parse_file(io):
    return (io.read_file("/a") or "") + b"\n"

def check(io):
    for stage in range(2):
        parse_file(io) if stage else verify_file(io, "a")
