ranks = 2
def touch(io, path):
    io.close(io.create(path))
def process(io, items):
    if not items:
        return
    if io.exists("/verbose"):
        print("item", items[0])
    process(io, items[1:])
def run(io, rank):
    if rank == 0:
        touch(io, "/input")
        return touch(io, "/verbose")
    process(io, [1])
    io.read_file("/input")
