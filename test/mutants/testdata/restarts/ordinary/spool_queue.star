# The restart writes a result for each queued task, and then removes the task.
# bug unsynced_result: the result is not synced.
ranks = 12

def setup(io):
    io.mkdir("/parts")
    io.mkdir("/results")

def run(io, rank):
    publish_part(io, rank)

def restart(io):
    for name in sorted(io.list_dir("/parts"), key = len):
        if not name.endswith(".tmp"):
            write_file(io, "/results/" + name, io.sha256(io.read_file("/parts/" + name)), not bug)
            io.fsync_dir("/results")
        io.unlink("/parts/" + name)

def check(io):
    for rank in range(ranks):
        if io.reached("/parts/%d" % rank):
            io.expect("/results/%d" % rank, 0, io.sha256(io.pattern("/parts/%d" % rank, 6000)))
