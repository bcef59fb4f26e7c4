# Each rank appends blocks to a partial file and saves its progress. The restart appends the remaining blocks, and renames the file.
# bug no_sync: a block is not synced before the progress file counts it.
# bug no_truncate: the restart appends after bytes that the progress file does not count.

def download_blocks(io, rank, first_step, offset):
    directory = "/downloads/%d" % rank
    file = io.open(directory + "/partial")
    for step in range(first_step, steps + 1):
        write_block(io, file, offset, get_block(io, step, rank))
        offset += block_size
        if bug != "no_sync":
            io.fsync(file)
        replace_text(io, directory, "progress", format_number(step))
    io.close(file)
    io.rename(directory + "/partial", directory + "/complete")
    io.fsync_dir(directory)

def setup(io):
    io.mkdir("/downloads")
    for rank in range(ranks):
        io.mkdir("/downloads/%d" % rank)
        io.close(create_file(io, "/downloads/%d/partial" % rank))

def run(io, rank):
    download_blocks(io, rank, 1, 0)

def restart(io, rank):
    directory = "/downloads/%d" % rank
    if io.exists(directory + "/complete"):
        return
    step = read_number(io, directory + "/progress") if io.exists(directory + "/progress") else 0
    if bug != "no_truncate":
        file = io.open(directory + "/partial")
        io.truncate(file, step * block_size)
        io.close(file)
    download_blocks(io, rank, step + 1, io.size(directory + "/partial"))

def check(io):
    io.for_each([("/downloads/%d/complete" % rank, (step - 1) * block_size, step, rank) for rank, step in list_rank_steps()], expect_block)
