# The restart formats the number and the list of the missing parts in a summary, and writes those parts.
# bug in_place: a part is written under its final name.
ranks = 14

def setup(io):
    io.mkdir("/parts")

def run(io, rank):
    publish_part(io, rank)

def restart(io):
    missing = [rank for rank in range(ranks) if not io.exists("/parts/%d" % rank)]
    write_file(io, "/summary", "%d parts are missing: %s\n" % (len(missing), missing), False)
    for rank in missing:
        path = "/parts/%d" % rank
        (write_file if bug else replace_file)(io, path, io.pattern(path, 6000))

def check(io):
    for rank in range(ranks):
        io.expect("/parts/%d" % rank, 0, io.pattern("/parts/%d" % rank, 6000))
