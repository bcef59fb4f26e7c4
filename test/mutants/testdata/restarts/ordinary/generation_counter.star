# Each restart increments a generation, and moves the published parts into a directory of that generation.
# bug unsynced_generation: the generation file is renamed before its data is durable.
ranks = 10

def setup(io):
    io.mkdir("/parts")
    io.mkdir("/archive")
    write_file(io, "/generation", "0")

def run(io, rank):
    publish_part(io, rank)

def restart(io):
    generation = int(read_text(io, "/generation")) + 1
    replace_file(io, "/generation", str(generation), not bug)
    io.mkdir("/archive/%d" % generation)
    io.fsync_dir("/archive")
    for name in set(io.list_dir("/parts")) & set([str(rank) for rank in range(ranks)]):
        io.rename("/parts/" + name, "/archive/%d/%s" % (generation, name))

def check(io):
    names = [name for generation in io.list_dir("/archive") for name in io.list_dir("/archive/" + generation)]
    for rank in range(ranks):
        if io.reached("/parts/%d" % rank) and str(rank) not in names:
            fail("part %d is lost" % rank)
