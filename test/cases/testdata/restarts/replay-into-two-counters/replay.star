ENTRY_COUNT = 32

def setup(io):
    io.create("/log")
    io.write(io.create("/snapshot"), 0, "0 0")

def save_snapshot(io, last, total):
    file = io.create("/snapshot.tmp")
    io.write(file, 0, "%d %d" % (last, total))
    io.fsync(file)
    io.rename("/snapshot.tmp", "/snapshot")
    io.fsync_dir("/")
    io.fsync(io.create("/log"))

def run(io, rank):
    file, offset, total = io.open("/log"), 0, 0
    for index in range(1, ENTRY_COUNT + 1):
        entry = "%d %d;" % (index, index * 3)
        io.write(file, offset, entry)
        io.fsync(file)
        offset, total = offset + len(entry), total + index * 3
        if index % 4 == 0:
            save_snapshot(io, index, total)
            offset = 0

def read_snapshot(io):
    return [int(field) for field in str(io.read_file("/snapshot")).split(" ")]

def restart(io):
    last, total = read_snapshot(io)
    for entry in str(io.read_file("/log")).split(";")[:-1]:
        fields = entry.split(" ")
        if len(fields) == 2 and fields[0].isdigit() and int(fields[0]) == last + 1:
            last, total = last + 1, total + int(fields[1])
    save_snapshot(io, last, total)

def check(io):
    last, total = read_snapshot(io)
    if total != 3 * last * (last + 1) // 2:
        fail("wrong total")
