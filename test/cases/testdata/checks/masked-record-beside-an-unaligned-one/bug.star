# The CRCs of the records' bodies are constants, so io has not computed them.
SUMS = {"old0": 2064157017, "old1": 4217273390, "new0": 2111693631, "new1": 2810053757}
MASK = 0x5a17c3ec
SHIFT = 100

def encode_trailer(n):
    return bytes([n & 255, (n >> 8) & 255, (n >> 16) & 255, (n >> 24) & 255])

def build_content(io, version):
    data = io.pattern(version + "head", 512 * 700)
    for index in range(2):
        label = version + str(index)
        data += io.pattern(label, (1100 + index) * 512 - 4) + encode_trailer(SUMS[label] ^ MASK)
        data += io.pattern(version + "gap%d" % index, 512 * 300 + [SHIFT, -SHIFT][index])
    return data

def setup(io):
    io.write(io.create("/f", stripe_count = 1, stripe_size = 1 << 24), 0, build_content(io, "old"))

def run(io, rank):
    io.write(io.open("/f"), 0, build_content(io, "new"))

def check(io):
    data, expected = io.read_file("/f"), build_content(io, "new")
    swapped = expected[:512 * 700] + build_content(io, "old")[512 * 700:512 * 1800] + expected[512 * 1800:]
    if io.crc32(data) == io.crc32(expected) and data != expected:
        fail("a damaged file has the expected CRC")
