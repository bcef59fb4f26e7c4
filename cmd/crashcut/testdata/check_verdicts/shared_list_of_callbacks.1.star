def setup(io):
    io.create("/a")

def run(io, rank):
    io.write(io.open("/a"), 0, "abc")

def collect_damage(io, item):
    path, damaged = item
    if io.read_file(path) not in [b"", b"abc"]:
        damaged.append(path)

def check(io):
    damaged = []
    io.for_each([("/a", damaged)], collect_damage)
    if damaged:
        fail(damaged)
