# SCR: an index with a CRC lists the checkpoints, and a restart falls back to older ones.
# bug index_in_place: the index is truncated and rewritten, as SCR does.
# bug no_sync: the ranks do not sync their files.

def setup(io):
    io.mkdir("/scr")

def write_index(io, complete, incomplete):
    body = json.encode({"complete": [step for step in complete if step > 0], "incomplete": incomplete})
    text = "%d\n%s" % (io.crc32(body), body)
    if bug == "index_in_place":
        write_text(io, "/scr/index", text)
        io.fsync_dir("/scr")
    else:
        replace_text(io, "/scr", "index", text)

def run(io, rank):
    for step in all_steps:
        directory = "/scr/dataset.%d" % step
        if rank == 0:
            io.mkdir(directory)
            write_index(io, [step - 1, step - 2], [step])
        io.barrier()
        write_file(io, "%s/rank.%d" % (directory, rank), get_block(io, step, rank), sync = bug != "no_sync")
        io.barrier()
        if rank == 0:
            write_text(io, directory + "/summary", json.encode({"ranks": ranks, "size": block_size}))
            io.fsync_dir(directory)
            write_index(io, [step, step - 1], [])
            mark_saved(io, step)
        if step > 2:
            prune(io, rank, "/scr/dataset.%d" % (step - 2))

def prune(io, rank, directory):
    io.barrier()
    io.unlink("%s/rank.%d" % (directory, rank))
    io.barrier()
    if rank == 0:
        io.unlink(directory + "/summary")
        io.rmdir(directory)

def read_complete_steps(io):
    if not io.exists("/scr/index"):
        return []
    checksum, _, body = str(io.read_file("/scr/index")).partition("\n")
    return json.decode(body)["complete"] if checksum == str(io.crc32(body)) else []

def is_intact(io, step):
    for rank in range(ranks):
        if read_optional(io, "/scr/dataset.%d/rank.%d" % (step, rank)) != get_block(io, step, rank):
            return False
    return True

def check(io):
    for step in read_complete_steps(io):
        if is_intact(io, step):
            require_current(io, step)
            return
    require_current(io, 0)
