# apache/bookkeeper pull 3329: flushing one ledger directory advances the journal mark of every ledger directory.
ranks = 2
LEDGER_COUNT = 2
ENTRY_COUNT = 12
GROUP_SIZE = 4
CACHE_CAPACITY = 3
PAYLOAD_SIZE = 1000
RECORD_SIZE = PAYLOAD_SIZE + 8

def encode_integer(value, size):
    return bytes([(value >> (8 * index)) & 255 for index in range(size)])

def decode_integer(data):
    value = 0
    for index, byte in enumerate(data.elems()):
        value |= byte << (8 * index)
    return value

def get_ledger_index(entry):
    return 1 if entry % 4 == 0 else 0

def read_records(io, path, position):
    """Returns the valid records of path from position on, by entry ID, and their end position."""
    records = {}
    while True:
        record = io.read_file(path, position, RECORD_SIZE)
        if len(record) < RECORD_SIZE or io.crc32c(record[4:]) != decode_integer(record[:4]):
            return records, position
        records[decode_integer(record[4:8])] = record
        position += RECORD_SIZE

def write_mark(io, directory, position):
    file = io.create(directory + "/mark.tmp")
    io.write(file, 0, encode_integer(position, 8))
    io.fsync(file)
    io.close(file)
    io.rename(directory + "/mark.tmp", directory + "/mark")
    io.fsync_dir(directory)

def write_entry_log(io, directory, records):
    log_count = len([name for name in io.list_dir(directory) if name.endswith(".log")])
    file = io.create("%s/%d.log" % (directory, log_count))
    for index, record in enumerate(records):
        io.write(file, index * RECORD_SIZE, record)
    io.fsync(file)
    io.close(file)
    io.fsync_dir(directory)

def get_ledger_directories(rank):
    return ["/bookie%d/ledger%d" % (rank, index) for index in range(LEDGER_COUNT)]

def setup(io):
    for rank in range(ranks):
        io.mkdir("/bookie%d" % rank)
        io.close(io.create("/bookie%d/journal" % rank))
        for directory in get_ledger_directories(rank):
            io.mkdir(directory)
            write_mark(io, directory, 0)

def run(io, rank):
    directories = get_ledger_directories(rank)
    caches = [[] for _ in directories]
    journal = io.open("/bookie%d/journal" % rank)
    for entry in range(ENTRY_COUNT):
        body = encode_integer(entry, 4) + io.pattern("%d %d" % (rank, entry), PAYLOAD_SIZE)
        record = encode_integer(io.crc32c(body), 4) + body
        io.write(journal, entry * RECORD_SIZE, record)
        caches[get_ledger_index(entry)].append(record)
        if (entry + 1) % GROUP_SIZE != 0:
            continue
        io.fsync(journal)
        io.mark("bookie %d acknowledged %d" % (rank, entry + 1))
        for index, cache in enumerate(caches):
            if len(cache) >= CACHE_CAPACITY:
                write_entry_log(io, directories[index], cache)
                cache.clear()
                for directory in directories:
                    write_mark(io, directory, (entry + 1) * RECORD_SIZE)
    io.close(journal)

def restart(io):
    for rank in range(ranks):
        directories = get_ledger_directories(rank)
        position = min([decode_integer(io.read_file(directory + "/mark")) for directory in directories])
        records, _ = read_records(io, "/bookie%d/journal" % rank, position)
        for index, directory in enumerate(directories):
            write_entry_log(io, directory, [record for entry, record in records.items() if get_ledger_index(entry) == index])

def check(io):
    io.for_each(range(ranks), check_bookie)

def check_bookie(io, rank):
    entries = {}
    for directory in get_ledger_directories(rank):
        for name in io.list_dir(directory):
            if name.endswith(".log"):
                entries.update(read_records(io, directory + "/" + name, 0)[0])
    for entry in range(ENTRY_COUNT):
        if entry not in entries and io.reached("bookie %d acknowledged %d" % (rank, (entry // GROUP_SIZE + 1) * GROUP_SIZE)):
            fail("bookie %d lost acknowledged entry %d" % (rank, entry))
