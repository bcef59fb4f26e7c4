HAS_BUG = True
ranks = 2

def setup(io):
    io.write(io.create("/config"), 0, "0")

def run(io, rank):
    if rank == 0:
        io.write(io.open("/config"), 0, "1")
        return
    versions = [str(io.read_file("/config")) for _ in range(8)]
    if versions[4:6] == (["0", "1"] if HAS_BUG else ["1", "0"]):
        io.create("/mismatch")

def check(io):
    if io.exists("/mismatch"):
        fail("the fifth and the sixth read differ")
