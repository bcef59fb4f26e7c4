# Each rank appends its line to an index while it holds a lock directory. With the bug, it reads the size before it takes the lock.
def format_line(rank):
    return bytes("rank %d is done\n" % (100 + rank))

def setup(io):
    create_directories(io, [])
    io.close(io.create("/index"))

def run(io, rank):
    write_part(io, 0, rank)
    index = io.open("/index")
    offset = io.size("/index") if has_bug else 0
    while io.attempt(io.mkdir, "/lock") != None:
        pass
    io.write(index, offset if has_bug else io.size("/index"), format_line(rank))
    io.fsync(index)
    io.rmdir("/lock")
    io.mark("listed %d" % rank)

def check(io):
    for rank in range(ranks):
        if io.reached("listed %d" % rank) and format_line(rank) not in io.read_file("/index"):
            fail("the index lacks rank %d" % rank)
