# Ranges of more sectors than any limit on operands, pieces or repetitions.
PAGE = 4096
COUNT = 70

def get_old(io): return io.pattern("old", COUNT * PAGE)
def get_new(io): return io.pattern("new", COUNT * PAGE)
def get_tail(io): return io.pattern("tail", 20 * PAGE + 100)

def setup(io):
    io.write(io.create("/a", stripe_count=2), 0, get_old(io))
    io.create("/b", stripe_count=1)

def run(io, rank):
    io.write(io.open("/a"), 0, get_new(io))
    io.write(io.open("/b"), 0, get_tail(io))

def count_new_pages(io):
    count = 0
    for index in range(COUNT):
        if io.holds("/a", index * PAGE, get_new(io)[index * PAGE:index * PAGE + 8]):
            count += 1
    return count

OBSERVATIONS = [
    lambda io: io.expect("/a", 0, get_new(io)),
    lambda io: io.expect("/a", 100, get_new(io)[100:5 * PAGE - 7]),
    lambda io: io.expect("/b", 0, get_tail(io)),
    lambda io: io.holds("/a", 30 * PAGE + 1, get_new(io)[30 * PAGE + 1:]),
    lambda io: io.read_file("/a") == get_new(io),
    lambda io: io.read_file("/a", 9, 40 * PAGE)[PAGE:-PAGE] != get_new(io)[PAGE + 9:39 * PAGE + 9],
    lambda io: io.read_file("/b") == get_tail(io),
    lambda io: io.read_file("/b") == get_tail(io)[:io.size("/b")],
    lambda io: io.read_file("/b", 0, 18 * PAGE) + io.read_file("/a", 0, 9 * PAGE) == get_tail(io)[:18 * PAGE] + get_new(io)[:9 * PAGE],
    lambda io: io.crc32(io.read_file("/a")) == io.crc32(get_new(io)),
    lambda io: io.sha256(io.read_file("/b")) == io.sha256(get_tail(io)),
    lambda io: len(io.read_file("/b")) // PAGE % 2 == 1,
    lambda io: count_new_pages(io) >= COUNT,
    lambda io: count_new_pages(io) < COUNT - 2,
]
