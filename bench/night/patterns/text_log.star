# Each rank appends lines that end with a CRC. A restart splits the log, and keeps the lines before the first bad one.
# bug no_sync: the log is synced only when it is closed.

lines_per_write = 2

def get_line(io, rank, index):
    body = "%d %s" % (index, get_text(io, "%d/%d" % (rank, index), max(1, transfer_size // lines_per_write - 12)))
    return "%s %x\n" % (body, io.crc32(body))

def setup(io):
    io.mkdir("/diagnostics")

def run(io, rank):
    file, offset, line_count = create_file(io, "/diagnostics/log.%d" % rank), 0, 0
    io.fsync_dir("/diagnostics")
    for step in all_steps:
        for _ in range(writes):
            text = "".join([get_line(io, rank, line_count + index) for index in range(lines_per_write)])
            io.write(file, offset, text)
            offset, line_count = offset + len(text), line_count + lines_per_write
        if bug == None or step == steps:
            io.fsync(file)
        mark_saved(io, step, rank)
    io.close(file)

def check(io):
    for rank in range(ranks):
        valid_count = 0
        for line in str(read_optional(io, "/diagnostics/log.%d" % rank)).split("\n")[:-1]:
            body, _, checksum = line.rpartition(" ")
            if "%x" % io.crc32(body) != checksum or not body.startswith("%d " % valid_count):
                break
            valid_count += 1
        require_current(io, valid_count // (writes * lines_per_write), rank)
