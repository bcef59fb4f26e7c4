# The check fails if exactly the even ranks are ahead. Each execution has 18 listings, and all schedules together have 2^17.
ranks = 17

def run(io, rank):
    io.create("/%d" % (rank + 10))

def check(io):
    if hash(json.encode(io.list_dir("/"))) == hash(json.encode([str(rank + 10) for rank in range(0, ranks, 2)])):
        fail("only the even ranks have a file")
