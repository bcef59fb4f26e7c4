# The check computes one of 2^40 masks of lost pages, and fails on one with eight losses.
PAGE_COUNT = 40
LOST_MASK = 0x2080C04212

def setup(io):
    io.write(io.create("/pages", stripe_count = 1), 0, "0" * 512 * PAGE_COUNT)

def run(io, rank):
    io.write(io.open("/pages"), 0, "1" * 512 * PAGE_COUNT)

def check(io):
    data = str(io.read_file("/pages"))
    total = 0
    for page in range(PAGE_COUNT):
        total += (1 - int(data[512 * page])) << page
    if total == LOST_MASK:
        fail("the mask of lost pages is LOST_MASK")
