# Expected: 2 of 128 states fail.
def get_log(io, label, record_count):
    log = b""
    for index in range(record_count):
        log += bytes(label) + io.pattern(label + str(index), 4096 - 3 - 64)
        log += bytes(io.sha256(log))
    return log

def setup(io):
    io.write(io.create("/log"), 0, get_log(io, "old", 7))

def run(io, rank):
    file = io.open("/log")
    io.write(file, 0, get_log(io, "new", 5))
    io.truncate(file, 5 * 4096)  # Bug: this can persist without the write, and leaves a valid prefix of the old log.

def check(io):
    log = io.read_file("/log")
    if bytes(io.sha256(log[:-64])) == log[-64:] and log[:3] == b"old" and len(log) != 7 * 4096:
        fail("the hash chain is valid, but old records are missing")
