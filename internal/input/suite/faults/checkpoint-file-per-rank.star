# Each Save prunes the previous step, and the job continues after a failed one.
ranks = 2

def run(io, rank):
    for step in [1, 2]:
        io.attempt(io.checkpoint, "/steps", step, io.pattern("%d/%d" % (step, rank), 100), keep = 1)
