# Ranks without barriers, whose order has no small separator, and one label that all of them mark.
ranks = 10

def setup(io):
    io.mkdir("/d")
    io.create("/shared", stripe_count=2, stripe_size=4096)

def run(io, rank):
    for step in range(3):
        file = io.create("/d/%d.tmp" % rank, stripe_count=2, stripe_size=4096)
        io.write(file, 0, str(step) * 4100)
        if (rank + step) % 5 != 0:
            io.fsync(file)
        io.rename("/d/%d.tmp" % rank, "/d/%d" % rank)
        if step == 1:
            io.mark("half")
    shared = io.open("/shared")
    io.write(shared, 1000 * rank, "s" * 1000)
    io.fsync(shared)

def check_item(io, item):
    if io.holds("/d/%d" % item["ranks"][-1], item["range"][0], max(item["contents"])):
        fail("observation %d" % (100 + item["ranks"][-1]))

OBSERVATIONS = [
    lambda io: io.reached("half"),
    lambda io: io.reached("half") and not io.exists("/d/3"),
    lambda io: any([io.holds("/d/%d" % rank, 4099, "\x00") for rank in range(ranks)]),
    lambda io: len([rank for rank in range(ranks) if io.holds("/d/%d" % rank, 0, "2")]) >= 7,
    lambda io: io.for_each([{"ranks": list(range(n)), "range": (9, 1), "contents": set("0120".elems())} for n in (5, 9)], check_item),
]
