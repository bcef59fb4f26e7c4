# The restart merges a log of JSON lines into a snapshot, and removes the log.
# bug unsynced_snapshot: the snapshot is renamed before its data is durable.
ranks = 1

def setup(io):
    io.mkdir("/store")
    write_file(io, "/store/snapshot", "{}")

def run(io, rank):
    file = io.create("/store/log")
    io.fsync_dir("/store")
    for step in range(24):
        io.write(file, io.size("/store/log"), json.encode({"key": "k%d" % (step % 7), "value": step}) + "\n")
        if step % 4 == 3:
            io.fsync(file)
            io.mark("saved%d" % step)

def restart(io):
    state = json.decode(read_text(io, "/store/snapshot"))
    if io.exists("/store/log"):
        for line in read_text(io, "/store/log").splitlines():
            entry = json.decode(line, None)
            if entry == None:
                break
            state[entry["key"]] = entry["value"]
        replace_file(io, "/store/snapshot", json.encode(state), not bug)
        io.unlink("/store/log")

def check(io):
    state = json.decode(read_text(io, "/store/snapshot"))
    for step in range(3, 24, 4):
        if io.reached("saved%d" % step) and state.get("k%d" % (step % 7), -1) < step:
            fail("step %d is lost" % step)
