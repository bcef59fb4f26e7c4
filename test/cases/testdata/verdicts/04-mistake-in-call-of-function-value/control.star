def get_path(rank):
    return "/rank.%d" % rank
def run(io, rank):
    io.create(get_path(rank))
def check(io):
    if io.exists("/rank.0"):
        io.exists(get_path())
