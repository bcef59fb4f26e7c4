# The restart copies the valid records of a binary log to their pages, and truncates the log.
# bug unsynced_pages: the pages are not synced before the truncate.
ranks = 1
page_size = 3000

def get_page(io, index):
    return io.pattern("page%d" % index, page_size)

def setup(io):
    write_file(io, "/log", "")
    write_file(io, "/pages", io.pattern("old", 12 * page_size))

def run(io, rank):
    file = io.open("/log")
    for index in range(12):
        body = encode_u32(index) + get_page(io, index)
        io.write(file, io.size("/log"), encode_u32(io.crc32c(body)) + body)
        if index % 3 == 2:
            io.fsync(file)
            io.mark("committed%d" % (index // 3))

def restart(io):
    data, pages = io.read_file("/log"), io.open("/pages")
    for offset in range(0, len(data) - page_size - 7, page_size + 8):
        body = data[offset + 4:offset + 8 + page_size]
        if io.crc32c(body) != decode_u32(data[offset:offset + 4]):
            break
        io.write(pages, decode_u32(body[:4]) * page_size, body[4:])
    if not bug:
        io.fsync(pages)
    log = io.open("/log")
    io.truncate(log, 0)
    io.fsync(log)

def check(io):
    for index in range(12):
        if io.reached("committed%d" % (index // 3)):
            io.expect("/pages", index * page_size, get_page(io, index))
