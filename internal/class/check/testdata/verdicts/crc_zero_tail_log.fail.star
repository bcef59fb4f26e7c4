# Expected: 15 of 2048 states fail.
def append_record(io, log, label):
    log += io.pattern(label, 4092)
    raw_crc = io.crc32(log) ^ 0xffffffff
    return log + bytes([(raw_crc >> shift) & 255 for shift in (0, 8, 16, 24)])

def setup(io):
    io.write(io.create("/log", stripe_count=1), 0, io.pattern("recycled", 5 * 4096))

def get_log(io):
    log = b""
    for index in range(5):
        log = append_record(io, log, "record %d" % index)
    return log

def run(io, rank):
    file = io.open("/log")
    io.write(file, 0, get_log(io))
    io.write(file, 5 * 4096, io.pattern("open record", 3 * 4096))

def check(io):
    log = io.read_file("/log")
    if io.crc32(log) == 0xffffffff and log != get_log(io):
        fail("the running CRC accepts a log with a tail of zeros")
