# The ranks overwrite the pages of a shared table, each after a copy in a doublewrite file, as InnoDB does.
# A restart lists the pages whose CRC is wrong in both.
# bug unsynced_copy: the table is overwritten before the copies are durable.

page_size = transfer_size + 4

def write_pages(io, file, step, rank):
    for index in range(writes):
        body = get_piece(io, step, rank, index)
        io.write(file, (rank * writes + index) * page_size, encode_u32(io.crc32c(body)) + body)

def setup(io):
    for path in ["/table", "/doublewrite"]:
        file = create_file(io, path)
        for rank in range(ranks):
            write_pages(io, file, 0, rank)

def run(io, rank):
    table, copies = io.open("/table"), io.open("/doublewrite")
    for step in all_steps:
        write_pages(io, copies, step, rank)
        if bug == None:
            io.fsync(copies)
        write_pages(io, table, step, rank)
        io.fsync(table)

def is_valid(io, data, index):
    page = data[index * page_size:(index + 1) * page_size]
    return io.crc32c(page[4:]) == decode_u32(page[:4])

def check(io):
    table, copies = io.read_file("/table"), io.read_file("/doublewrite")
    torn = [index for index in range(len(table) // page_size) if not is_valid(io, table, index)]
    lost = [index for index in torn if not is_valid(io, copies, index)]
    if lost:
        fail("%d pages cannot be repaired: %s" % (len(lost), lost))
