# The restart stores one byte per rank, which says whether its unsynced file is complete.
# bug size_only: the restart trusts the size of a file.
ranks = 16

def get_data(io, rank):
    return io.pattern(str(rank), 9000)

def setup(io):
    io.mkdir("/parts")

def run(io, rank):
    write_file(io, "/parts/%d" % rank, get_data(io, rank), False)

def is_complete(io, rank):
    path = "/parts/%d" % rank
    return io.exists(path) and (io.size(path) == 9000 if bug else io.holds(path, 0, get_data(io, rank)))

def restart(io):
    replace_file(io, "/bitmap", bytes([int(is_complete(io, rank)) for rank in range(ranks)]))

def check(io):
    for rank in range(ranks):
        if io.holds("/bitmap", rank, b"\x01"):
            io.expect("/parts/%d" % rank, 0, get_data(io, rank))
