# A job of one rank begins with the Restore of what its setup has saved.
def setup(io):
    for step in [1, 2]:
        io.checkpoint("/steps", step, io.pattern(str(step), 100))

def run(io, rank):
    io.attempt(io.list_dir, "/steps")
