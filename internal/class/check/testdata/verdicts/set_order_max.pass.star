# Expected: all 3 states pass.
REPLICAS = {"/r0": ["a"], "/r1": ["x"], "/r2": ["a", "b"]}

def setup(io):
    for directory, names in REPLICAS.items():
        io.mkdir(directory)
        for name in names:
            io.create(directory + "/" + name)

def run(io, rank):
    io.create("/r2/c")

def check(io):
    most_complete = max([set(io.list_dir(directory)) for directory in REPLICAS])
    if "b" not in most_complete:
        fail("the most complete replica lacks b")
