# Expected PASSED: a string with NUL bytes is not valid JSON, so the reader rejects it.
TEXT = json.encode({"history": "x" * 12000})
def run(io, rank):
    file = io.create("/manifest", stripe_count=1)
    io.write(file, 0, TEXT)
    io.fsync(file)
def check(io):
    if io.exists("/manifest"):
        value = json.decode(str(io.read_file("/manifest")), default=None)
        if value != None and value["history"] != "x" * 12000:
            fail("valid JSON with wrong content")
