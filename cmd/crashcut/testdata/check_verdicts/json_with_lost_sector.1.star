# Expected FAILED: the lost sector leaves NUL bytes inside a JSON string, which RFC 8259 forbids.
def setup(io):
    file = io.create("/manifest", stripe_count=1)
    io.close(file)
def run(io, rank):
    text = json.encode({"history": "x" * 12000})
    file = io.open("/manifest")
    io.write(file, 0, text[:4096])
    io.write(file, 8192, text[8192:])
    io.fsync(file)
    io.write(file, 4096, text[4096:8192])
    io.mark("saved")
def check(io):
    if io.reached("saved"):
        json.decode(str(io.read_file("/manifest")))
