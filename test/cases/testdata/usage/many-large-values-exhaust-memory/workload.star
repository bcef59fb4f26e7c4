def run(io, rank):
    io.write(io.create("/count"), 0, b"\x28")

def check(io):
    if io.exists("/count") and io.read_file("/count") == b"":
        fail(len(["x" * ((1 << 27) + index) for index in range(40)]))
