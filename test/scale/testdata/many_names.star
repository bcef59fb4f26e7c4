# Listings, lists, sets and dictionaries with many conditional elements, and a task with many failing paths.
NAMES = ["n%d" % (100 + index) for index in range(36)]

def setup(io):
    io.mkdir("/d")
    io.mkdir("/e")
    for name in NAMES[:12]:
        io.write(io.create("/e/" + name, stripe_count=1), 0, "old")

def run(io, rank):
    for index, name in enumerate(NAMES):
        io.create("/d/" + name, stripe_count=1)
        io.mark("m%d" % index)
    for name in NAMES[:12]:
        io.write(io.open("/e/" + name), 0, "new")
    for name in NAMES[3::8]:
        io.rename("/d/" + name, "/d/x" + name)
    for name in NAMES[::8]:
        io.unlink("/d/" + name)

def read_all(io): return [io.read_file("/e/" + name) for name in NAMES[:12]]

def check_name(io, name):
    if name in (NAMES[-1], NAMES[16], "x" + NAMES[27]):
        fail("observation %s" % name[-3:])

def fail_at_first_old(io):
    contents = read_all(io)
    if contents[0] == b"old": fail("first")
    if contents[1] == b"old": fail("second")
    if contents[2] == b"old": fail("third")
    if contents[3] == b"old": fail("fourth")
    if contents[4] == b"old": fail("fifth")
    if contents[5] == b"old": fail("sixth")
    for content in contents[6:]:
        if content == b"old": fail("later")
    io.expect("/d/" + NAMES[0], 0, "")

OBSERVATIONS = [
    lambda io: len(io.list_dir("/d")) % 2 == 0,
    lambda io: io.list_dir("/d")[:20] == NAMES[:20],
    lambda io: io.list_dir("/d")[-1:] == ["x" + NAMES[35]],
    lambda io: int(max(io.list_dir("/d") + ["000"])[-3:]) % 3 == 0,
    lambda io: NAMES[24] in set(io.list_dir("/d")),
    lambda io: len([name for name in NAMES if io.exists("/d/" + name)]) % 3 == 0,
    lambda io: any([io.reached("m%d" % index) and not io.exists("/d/" + name) for index, name in enumerate(NAMES)]),
    lambda io: io.for_each_name("/d", check_name),
    lambda io: read_all(io) == [b"new"] * 12,
    lambda io: tuple(read_all(io)[2:]) != (b"new",) * 10,
    lambda io: dict(zip(NAMES, read_all(io))) == {name: b"new" for name in NAMES[:12]},
    lambda io: b"old" in read_all(io),
    lambda io: all([content == b"new" for content in read_all(io)]),
    lambda io: "".join([str(content) for content in read_all(io)]).count("old") % 2 == 1,
    lambda io: fail_at_first_old(io),
]
