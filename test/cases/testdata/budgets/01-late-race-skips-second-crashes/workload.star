ranks = 2
writes_status = True

def setup(io):
    for path in ["/status", "/primary", "/mirror", "/undo"]:
        io.write(io.create(path), 0, "old")

def run(io, rank):
    status, primary, mirror = io.open("/status"), io.open("/primary"), io.open("/mirror")
    if writes_status:  # Harmless races on a file that neither restart nor check reads.
        io.write(status, 0, "rank %d" % rank)
        io.write(status, 16, "rank %d" % rank)
        io.write(status, 32, "rank %d" % rank)
        io.write(status, 48, "rank %d" % rank)
        io.write(status, 64, "rank %d" % rank)
        io.write(status, 80, "rank %d" % rank)
        io.write(status, 96, "rank %d" % rank)
        io.write(status, 112, "rank %d" % rank)
        io.write(status, 128, "rank %d" % rank)
        io.write(status, 144, "rank %d" % rank)
        io.write(status, 160, "rank %d" % rank)
        io.write(status, 176, "rank %d" % rank)
    for _ in range(40 * rank):  # Rank 1 is slower.
        io.fsync_dir("/")
    value = ["AAA", "BBB"][rank]
    io.write(primary, 0, value)
    io.fsync(primary)
    io.write(mirror, 0, value)
    io.fsync(mirror)
    io.barrier()
    io.mark("done")

def restart(io):
    if io.size("/undo") > 0:
        file = io.create("/undo")  # The bug: a second crash after this truncation loses the record.
        io.write(file, 0, "old")
        io.fsync(file)

def check(io):
    if io.reached("done") and io.holds("/primary", 0, "AAA") and io.holds("/mirror", 0, "BBB") and io.size("/undo") == 0:
        fail("the mirror is newer than the primary, and the undo record is lost")
