# A line that has lost its newline has torn characters, and its CRC is compared with that of a later line.
def setup(io):
    io.create("/log")

def run(io, rank):
    file = io.open("/log")
    for index in range(4):
        body = str(index) + "é" * 4500
        io.write(file, io.size("/log"), "%s %d\n" % (body, io.crc32(body)))

def check(io):
    for line in str(io.read_file("/log")).split("\n"):
        body, _, checksum = line.rpartition(" ")
        if checksum.isdigit() and io.crc32(body) == int(checksum) and "\x00" in body:
            fail("a torn line is accepted")
