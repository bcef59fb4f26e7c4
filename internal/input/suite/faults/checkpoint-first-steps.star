# The first Save makes the directory, and the job continues after a failed one.
def run(io, rank):
    for step in [1, 2]:
        io.attempt(io.checkpoint, "/steps", step, io.pattern(str(step), 100), keep = 1)
