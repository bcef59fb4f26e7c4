def run(io, rank):
    io.write(io.create("/count"), 0, b"\x28")

def check(io):
    if io.exists("/count") and io.read_file("/count") == b"":
        data = "x"
        for _ in range(40):
            data = "".join([data, data])
