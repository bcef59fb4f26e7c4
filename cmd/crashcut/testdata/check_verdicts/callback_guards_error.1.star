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
    io.for_each_name("/", verify_file)
    parse_file(io)
