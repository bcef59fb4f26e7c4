# A sector of a long history gets each sequence of three unsynced changes: writes of data, writes of zeros and truncates.
def setup(io):
    io.write(io.create("/f", stripe_count=1), 0, "o" * 12288)

def change_sector(io, file, kind):
    if kind == "t":
        io.truncate(file, 4096)
        io.write(file, 8192, "e" * 4096)
    else:
        io.write(file, 4096, {"d": "d", "z": "\x00"}[kind] * 4096)

def run(io, rank):
    file = io.open("/f")
    for index in range(27):
        for divisor in (1, 3, 9):
            change_sector(io, file, "dzt"[index // divisor % 3])
        io.fsync(file)

OBSERVATIONS = [
    lambda io: io.holds("/f", 4096, "d"),
    lambda io: io.holds("/f", 4096, "o"),
    lambda io: io.read_file("/f", 4096, 4096) == b"\x00" * 4096,
    lambda io: io.size("/f") == 4096,
]
