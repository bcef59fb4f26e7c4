# Insertions: 1. The writes are in a comprehension, inside a lambda.
def run(io, rank):
    file = io.create("/log.tmp")
    append = lambda index: io.write(file, index, "x")
    [append(index) for index in range(3)]
    io.rename("/log.tmp", "/log")

def check(io):
    if io.exists("/log"):
        io.expect("/log", 0, "xxx")
