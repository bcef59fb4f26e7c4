# Insertions: 2. Statements share lines, one ends in an index expression, and a name has a non-ASCII letter.
def run(io, rank):
    files = [io.create("/été.tmp")]; io.write(files[0], 0, "new"); other = files[0]; io.close(files[0])
    if rank == 0: io.rename("/été.tmp", "/été"); io.mark("saved")

def check(io):
    if io.reached("saved") or io.exists("/été"):
        io.expect("/été", 0, "new")
