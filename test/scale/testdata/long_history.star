# One file with more truncates, and sectors with more versions, than a short history has. Sizes and contents recur.
def get_version(index): return "abc"[index % 3] * (100 + index % 5 * 230)

def setup(io):
    io.write(io.create("/f", stripe_count=1), 0, "o" * 700)
    io.create("/slot", stripe_count=1)

def run(io, rank):
    slot = io.open("/slot")
    for index in range(20):
        file = io.open("/f")
        io.truncate(file, [0, 0, 50][index % 3])
        io.write(file, 0, get_version(index))
        io.write(slot, 0, "pqqrs"[index % 5] + "-")
        if index % 7 == 6:
            io.fsync(file)
        io.close(file)

OBSERVATIONS = [
    lambda io: io.size("/f") == 0,
    lambda io: io.size("/f") % 20 == 0,
    lambda io: io.holds("/f", 0, "a"),
    lambda io: io.holds("/f", 60, "b"),
    lambda io: io.holds("/f", 520, "\x00"),
    lambda io: io.read_file("/f", 600, 1) == b"c",
    lambda io: io.read_file("/f") in [get_version(index) for index in range(15)],
    lambda io: io.read_file("/slot") == b"q-",
    lambda io: io.read_file("/slot") in (b"r-", b""),
    lambda io: io.read_file("/slot") == b"p-",
]
