# minio pull 10734: an object's data and metadata are staged, then renamed into the bucket.
# bug metadata_first: the metadata is renamed before the data.
# bug no_sync: the upstream fix, data first, which survives only a process kill.

def setup(io):
    io.mkdir("/staging")
    io.mkdir("/bucket")

def run(io, rank):
    for step in all_steps:
        name = "object.%d.%d" % (rank, step)
        write_file(io, "/staging/%s.data" % name, get_block(io, step, rank), sync = bug != "no_sync")
        write_text(io, "/staging/%s.meta" % name, format_number(block_size), sync = bug != "no_sync")
        for suffix in [".meta", ".data"] if bug == "metadata_first" else [".data", ".meta"]:
            io.rename("/staging/" + name + suffix, "/bucket/" + name + suffix)
            if bug != "no_sync":
                io.fsync_dir("/bucket")
                io.fsync_dir("/staging")
        if bug != "no_sync":
            mark_saved(io, step, rank)

def check(io):
    io.for_each(list_rank_steps(), check_object)

def check_object(io, item):
    rank, step = item
    path = "/bucket/object.%d.%d" % (rank, step)
    if io.exists(path + ".meta"):
        io.expect(path + ".meta", 0, format_number(block_size))
        io.expect(path + ".data", 0, get_block(io, step, rank))
    elif bug != "no_sync" and was_saved(io, step, rank):
        fail("%s.meta is missing after its upload returned" % path)
