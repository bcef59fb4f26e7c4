# A commit writes a WAL of pages, updates the metadata, overwrites the pages and truncates the WAL. The restart replays the WAL.
# Bug: it also replays a WAL whose commit has not reached the metadata.
load("lib/files.star", "decode_u32", "encode_u32", "write_file")

page_size = 4096
page_count = 64
commit_count = 4

def list_dirty_pages(sequence):
    return [(5 * sequence + 7 * index) % page_count for index in range(8)]

def get_page(io, page, sequence):
    return io.pattern("%d/%d" % (page, sequence), page_size)

def setup(io):
    io.mkdir("/db")
    table = b""
    for page in range(page_count):
        table += get_page(io, page, 0)
    write_file(io, "/db/table", table)
    write_file(io, "/db/metadata", encode_u32(0))
    io.close(io.create("/db/wal"))

def run(io, rank):
    wal, metadata, table = io.open("/db/wal"), io.open("/db/metadata"), io.open("/db/table")
    for sequence in range(1, commit_count + 1):
        body = encode_u32(sequence)
        for page in list_dirty_pages(sequence):
            body += encode_u32(page) + get_page(io, page, sequence)
        io.write(wal, 0, encode_u32(io.crc32c(body)) + body)
        io.fsync(wal)
        io.write(metadata, 0, encode_u32(sequence))
        io.fsync(metadata)
        io.mark("committed %d" % sequence)
        for page in list_dirty_pages(sequence):
            io.write(table, page * page_size, get_page(io, page, sequence))
        io.fsync(table)
        io.truncate(wal, 0)
        io.fsync(wal)
    for file in [wal, metadata, table]:
        io.close(file)

def restart(io):
    io.syncfs()
    data = io.read_file("/db/wal")
    is_valid = len(data) > 8 and decode_u32(data[:4]) == io.crc32c(data[4:])
    if is_valid:
        table = io.open("/db/table")
        for offset in range(8, len(data), 4 + page_size):
            io.write(table, decode_u32(data[offset:offset + 4]) * page_size, data[offset + 4:offset + 4 + page_size])
        io.fsync(table)
        io.close(table)
    wal = io.open("/db/wal")
    io.truncate(wal, 0)
    io.fsync(wal)
    io.close(wal)

def check(io):
    sequence = decode_u32(io.read_file("/db/metadata"))
    if io.reached("committed %d" % (sequence + 1)):
        fail("commit %d is lost" % (sequence + 1))
    versions = {page: version for version in range(1, sequence + 1) for page in list_dirty_pages(version)}
    for page in range(page_count):
        io.expect("/db/table", page * page_size, get_page(io, page, versions.get(page, 0)))
