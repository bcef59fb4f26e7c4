# Each rank overwrites its database behind a rollback journal with a CRC per page, as SQLite does.
# bug unsynced_journal: the overwrite starts before the journal is durable.

def setup(io):
    io.mkdir("/db")
    for rank in range(ranks):
        write_file(io, "/db/%d" % rank, get_block(io, 0, rank))

def run(io, rank):
    database = io.open("/db/%d" % rank)
    for step in all_steps:
        journal, previous = create_file(io, "/db/%d-journal" % rank), get_block(io, step - 1, rank)
        for index in range(writes):
            page = previous[index * transfer_size:(index + 1) * transfer_size]
            io.write(journal, index * (transfer_size + 4), page + encode_u32(io.crc32(page)))
        if bug == None:
            io.fsync(journal)
        io.close(journal)
        io.fsync_dir("/db")
        write_block(io, database, 0, get_block(io, step, rank))
        io.fsync(database)
        io.unlink("/db/%d-journal" % rank)
        io.fsync_dir("/db")
        mark_saved(io, step, rank)
    io.close(database)

def check(io):
    io.for_each(range(ranks), check_database)

def check_database(io, rank):
    data, journal = io.read_file("/db/%d" % rank), read_optional(io, "/db/%d-journal" % rank)
    for index in range(len(journal) // (transfer_size + 4)):
        entry = journal[index * (transfer_size + 4):(index + 1) * (transfer_size + 4)]
        if encode_u32(io.crc32(entry[:-4])) != entry[-4:]:
            break
        data = data[:index * transfer_size] + entry[:-4] + data[(index + 1) * transfer_size:]
    versions = [get_block(io, step, rank) for step in range(steps + 1)]
    if data not in versions:
        fail("database %d mixes two transactions" % rank)
    require_current(io, versions.index(data), rank)
