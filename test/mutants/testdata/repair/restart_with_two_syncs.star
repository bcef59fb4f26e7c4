# Insertions: 2. The restart syncs neither the data nor the name of a copy before it removes the original.
def setup(io):
    io.mkdir("/in")
    io.mkdir("/out")
    io.write(io.create("/in/data"), 0, "content")

def run(io, rank):
    io.create("/dirty")

def restart(io):
    if io.exists("/dirty") and io.exists("/in/data"):
        copy = io.create("/out/data.tmp")
        io.write(copy, 0, io.read_file("/in/data"))
        io.close(copy)
        io.rename("/out/data.tmp", "/out/data")
        io.unlink("/in/data")

def check(io):
    io.expect("/in/data" if io.exists("/in/data") else "/out/data", 0, "content")
