# The functions that the scripts in ordinary/ share.

def write_file(io, path, data, sync = True):
    file = io.create(path)
    io.write(file, 0, data)
    if sync:
        io.fsync(file)
    io.close(file)

def replace_file(io, path, data, sync = True):
    write_file(io, path + ".tmp", data, sync)
    io.rename(path + ".tmp", path)
    io.fsync_dir(path.rpartition("/")[0] or "/")

def read_text(io, path):
    return str(io.read_file(path)) if io.exists(path) else ""

def encode_u32(number):
    return bytes([number >> shift & 255 for shift in (0, 8, 16, 24)])

def decode_u32(data):
    number = 0
    for index, byte in enumerate(data.elems()):
        number |= byte << 8 * index
    return number

def publish_part(io, rank):
    path = "/parts/%d" % rank
    write_file(io, path + ".tmp", io.pattern(path, 6000))
    io.rename(path + ".tmp", path)
    io.fsync_dir("/parts")
    io.mark(path)
