# Each rank publishes a partition per step, and rank 0 lists them in an index. The restart removes temporary files and rebuilds the index.
# bug no_sync: a partition is not synced before it is renamed.
# bug stale_index: the restart takes the partitions from the old index, which omits the newest ones.

def write_index(io, names):
    replace_text(io, "/db", "index", json.encode({name: io.size("/db/partitions/" + name) for name in names}))

def read_index(io):
    return json.decode(str(io.read_file("/db/index")))

def setup(io):
    io.mkdir("/db")
    io.mkdir("/db/partitions")
    write_index(io, [])

def run(io, rank):
    sizes = {}
    for step in all_steps:
        path = "/db/partitions/%d-%d" % (step, rank)
        write_file(io, path + ".tmp", get_block(io, step, rank), sync = bug != "no_sync")
        io.rename(path + ".tmp", path)
        io.barrier()
        if rank == 0:
            io.fsync_dir("/db/partitions")
            mark_saved(io, step)
            sizes.update({"%d-%d" % (step, owner): block_size for owner in range(ranks)})
            replace_text(io, "/db", "index", json.encode(sizes))
        io.barrier()

def restart(io):
    for name in io.list_dir("/db/partitions"):
        if name.endswith(".tmp"):
            io.unlink("/db/partitions/" + name)
    io.fsync_dir("/db/partitions")
    write_index(io, read_index(io) if bug == "stale_index" else io.list_dir("/db/partitions"))

def check(io):
    sizes = read_index(io)
    for rank, step in list_rank_steps():
        name = "%d-%d" % (step, rank)
        if name in sizes:
            io.expect("/db/partitions/" + name, 0, get_block(io, step, rank))
        elif was_saved(io, step):
            fail("the index omits the saved partition %s" % name)
