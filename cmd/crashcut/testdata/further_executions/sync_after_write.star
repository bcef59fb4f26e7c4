# On ext4-writeback, the last write of rank 2 survives only if the fsync of rank 3 follows it.
ranks = 4
def setup(io):
    io.mkdir("/a")
    io.close(io.create("/a/s0", stripe_count=1))
    io.close(io.create("/a/s1", stripe_count=1))
def write_byte(io, path, offset):
    file = io.open(path)
    io.write(file, offset, "x")
    io.close(file)
def sync_file(io, path):
    file = io.open(path)
    io.fsync(file)
    io.close(file)
def run(io, rank):
    if rank == 0:
        write_byte(io, "/a/s0", 4096)
        io.close(io.create("/a/n2"))
        io.mark("m3")
    if rank == 1:
        io.mark("m4")
        write_byte(io, "/a/s0", 20480)
        write_byte(io, "/a/s1", 24576)
    if rank == 2:
        write_byte(io, "/a/s0", 28672)
        io.mark("m8")
        io.mark("m9")
        write_byte(io, "/a/s0", 40960)
    if rank == 3:
        write_byte(io, "/a/s1", 45056)
        sync_file(io, "/a/s0")
def check(io):
    if io.reached("m3") and io.holds("/a/s0", 40960, "x") and not io.holds("/a/s0", 20480, "x"):
        fail("P0")
