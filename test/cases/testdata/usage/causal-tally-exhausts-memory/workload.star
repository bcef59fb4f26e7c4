ranks = 1
step_count = 199
def setup(io):
    io.mkdir("/a")
    io.mkdir("/b")
    pass
def run(io, rank):
    file = io.create("/data%d" % rank)
    a, b = "/a/%d." % rank, "/b/%d." % rank
    for step in range(step_count):
        turn = step * ranks + rank
        length = 10000
        offset = (step % 5) * 10000
        io.write(file, offset, "x" * (length - len(str(step))) + str(step))
        io.write(file, 0, "%d" % turn)
        io.truncate(file, offset + 2 * length)
        if step % 7 == 6: io.fsync(file)
        small = io.create(a + "tmp")
        io.write(small, 0, str(turn))
        if step % 7 == 6: io.fsync(small)
        io.close(small)
        io.rename(a + "tmp", "/a/latest")
        io.fsync_dir("/a")
        io.barrier()
