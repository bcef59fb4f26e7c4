# The restart saves the last valid line of a checksummed log, and empties the log.
# bug early_truncate: the log is emptied before the state is saved.
ranks = 1

def setup(io):
    io.mkdir("/data")
    write_file(io, "/log", "")

def run(io, rank):
    file = io.open("/log")
    for step in range(1000, 1040):
        io.write(file, io.size("/log"), "%d %d\n" % (step, io.crc32(str(step))))
        if step % 4 == 3:
            io.fsync(file)
    io.mark("saved")

def restart(io):
    last = None
    for line in read_text(io, "/log").split("\n"):
        fields = line.split(" ")
        if len(fields) != 2 or str(io.crc32(fields[0])) != fields[1]:
            break
        last = fields[0]
    if last:
        if bug:
            write_file(io, "/log", "")
        replace_file(io, "/data/state", last)
        write_file(io, "/log", "")

def check(io):
    if io.reached("saved"):
        io.expect("/data/state", 0, "1039")
