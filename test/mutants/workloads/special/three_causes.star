# Three syncs are missing, two of them after the same line of a helper function.
ranks = 2

def setup(io):
    io.mkdir("/run")

def write_file(io, path):
    file = io.create(path)
    io.write(file, 0, io.pattern("content", 6000))
    return file

def save_state(io, rank):
    write_file(io, "/run/state.%d.tmp" % rank)
    io.rename("/run/state.%d.tmp" % rank, "/run/state.%d" % rank)

def save_log(io, rank):
    write_file(io, "/run/log.%d" % rank)
    io.fsync_dir("/run")
    io.mark("/run/log.%d" % rank)

def save_summary(io, rank):
    io.fsync(write_file(io, "/run/summary.%d.tmp" % rank))
    io.rename("/run/summary.%d.tmp" % rank, "/run/summary.%d" % rank)
    io.mark("/run/summary.%d" % rank)

def run(io, rank):
    save_state(io, rank)
    save_log(io, rank)
    save_summary(io, rank)

def check(io):
    io.for_each([(name, rank) for name in ["state", "log", "summary"] for rank in range(ranks)], check_file)

def check_file(io, item):
    path = "/run/%s.%d" % item
    if io.exists(path) if item[0] == "state" else io.reached(path):
        io.expect(path, 0, io.pattern("content", 6000))
