# The restart appends one line per published part to a new catalog.
# bug unsynced_catalog: the catalog is renamed before its data is durable.
ranks = 12

def setup(io):
    io.mkdir("/parts")

def run(io, rank):
    publish_part(io, rank)

def restart(io):
    if io.exists("/catalog"):
        return
    file, offset = io.create("/catalog.tmp"), 0
    for name in io.list_dir("/parts"):
        if not name.endswith(".tmp"):
            line = "part %s\n" % name
            io.write(file, offset, line)
            offset += len(line)
    if not bug:
        io.fsync(file)
    io.rename("/catalog.tmp", "/catalog")

def check(io):
    lines = read_text(io, "/catalog").splitlines()
    for rank in range(ranks):
        if io.reached("/parts/%d" % rank) and "part %d" % rank not in lines:
            fail("the catalog lacks part %d" % rank)
