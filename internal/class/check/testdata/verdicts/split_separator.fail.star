# Expected: 529 of 72,324 states fail.
def setup(io):
    io.close(io.create("/log", stripe_count=1))

def run(io, rank):
    f = io.open("/log")
    offset = 0
    for i in range(40):
        record = "id=%d\n---\n" % i
        io.write(f, offset, record)
        offset += len(record)
    io.close(f)

def check(io):
    for field in str(io.read_file("/log")).strip().split("\n---\n"):
        if "---" in field and field.startswith("id=17"):
            fail("dangling separator")
