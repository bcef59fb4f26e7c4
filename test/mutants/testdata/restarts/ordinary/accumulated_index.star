# The restart builds an index of names and sizes with +=.
# bug unsynced_index: the index is renamed before its data is durable.
ranks = 14

def setup(io):
    io.mkdir("/parts")

def run(io, rank):
    publish_part(io, rank)

def restart(io):
    if io.exists("/index"):
        return
    index = "version 1\n"
    for name in io.list_dir("/parts"):
        if not name.endswith(".tmp"):
            index += "%s %d\n" % (name, io.size("/parts/" + name))
    replace_file(io, "/index", index, not bug)

def check(io):
    names = [line.split(" ")[0] for line in read_text(io, "/index").splitlines()[1:]]
    for rank in range(ranks):
        if io.reached("/parts/%d" % rank) and str(rank) not in names:
            fail("the index lacks part %d" % rank)
