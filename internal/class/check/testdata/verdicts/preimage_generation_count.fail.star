# Expected: 6 of 576 states fail with 2 findings.
ranks = 2
PAGE = 4096
DIRTY = {1: [0, 1, 3], 2: [1, 2, 4]}

def get_image(io, generation):
    image = b""
    for page in range(5):
        version = max([0] + [g for g in DIRTY if g <= generation and page in DIRTY[g]])
        image += io.pattern("%d.%d" % (page, version), PAGE)
    return image

def setup(io):
    io.write(io.create("/data"), 0, get_image(io, 0))
    io.write(io.create("/index"), 0, "0-2")
    body = json.encode([io.sha256(get_image(io, g)) for g in range(3)])
    io.write(io.create("/manifest"), 0, io.sha256(body) + body)

def run(io, rank):
    file = io.open("/data")
    if rank == 0:
        io.write(io.open("/index"), 1, "1")  # Bug: the entry of generation 1 is not synced.
    for generation in (1, 2):
        for page in DIRTY[generation]:
            if page // 3 == rank:
                io.write(file, page * PAGE, io.pattern("%d.%d" % (page, generation), PAGE))

def check(io):
    manifest = str(io.read_file("/manifest"))
    if io.sha256(manifest[64:]) != manifest[:64]:
        fail("torn manifest")
    for generation, digest in enumerate(json.decode(manifest[64:])):
        if io.sha256(io.read_file("/data")) == digest:
            io.expect("/index", generation, str(generation))
