def run(io, rank):
    io.exists("/done")
    print("ready")
    for _ in range(10000000):
        if io.exists("/done"):
            return
    fail("timeout")
