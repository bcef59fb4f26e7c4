# Ranks write partitions, and rank 0 lists them in an index after each round. The restart removes temporary files and rewrites the index.
# Fix: it rebuilds the index from the directory of partitions.
load("lib/files.star", "decode_u32", "encode_u32", "read_json", "replace_file")

ranks = 4
round_count = 3
row_size = 200

def write_index(io, names):
    row_counts = {name: decode_u32(io.read_file("/db/partitions/" + name, 0, 4)) for name in names}
    replace_file(io, "/db/index", json.encode(row_counts))

def get_row_count(rank, round_index):
    return 400 + 30 * rank + round_index

def setup(io):
    io.mkdir("/db")
    io.mkdir("/db/partitions")
    write_index(io, [])

def run(io, rank):
    for round_index in range(round_count):
        name, row_count = "%d-%d" % (round_index, rank), get_row_count(rank, round_index)
        replace_file(io, "/db/partitions/" + name, encode_u32(row_count) + io.pattern(name, row_count * row_size))
        io.mark("stored " + name)
        io.barrier()
        if rank == 0:
            write_index(io, io.list_dir("/db/partitions"))
        io.barrier()

def restart(io):
    for name in io.list_dir("/db/partitions"):
        if name.endswith(".tmp"):
            io.unlink("/db/partitions/" + name)
    io.fsync_dir("/db/partitions")
    write_index(io, io.list_dir("/db/partitions"))

def check(io):
    row_counts = read_json(io, "/db/index")
    for round_index in range(round_count):
        for rank in range(ranks):
            name = "%d-%d" % (round_index, rank)
            if io.reached("stored " + name) and row_counts.get(name) != get_row_count(rank, round_index):
                fail("the index omits the rows of partition %s" % name)
    for name, row_count in row_counts.items():
        io.expect("/db/partitions/" + name, 4, io.pattern(name, row_count * row_size))
