# The pattern download_resume of bench/night, whose restart lacks its truncate.
bug = "no_truncate"
ranks = 2
steps = 12
writes = 8
transfer_size = 17675
stripe_count = 1
stripe_size = 262144
label = "b9ca8ac5"

block_size = writes * transfer_size  # bytes per rank and step
all_steps = range(1, steps + 1)

def get_block(io, step, rank):
    return io.pattern("%s/%d/%d" % (label, step, rank), block_size)

def get_piece(io, step, rank, index):
    return io.pattern("%s/%d/%d/%d" % (label, step, rank, index), transfer_size)

def create_file(io, path):
    return io.create(path, stripe_count = stripe_count, stripe_size = stripe_size)

def write_block(io, file, offset, data):
    for start in range(0, len(data), transfer_size):
        io.write(file, offset + start, data[start:start + transfer_size])

def write_file(io, path, data, sync = True):
    file = create_file(io, path)
    write_block(io, file, 0, data)
    if sync:
        io.fsync(file)
    io.close(file)

def write_text(io, path, text, sync = True):
    file = io.create(path, stripe_count = 1)
    io.write(file, 0, text)
    if sync:
        io.fsync(file)
    io.close(file)

def replace_text(io, directory, name, text):
    write_text(io, "%s/%s.tmp" % (directory, name), text)
    io.rename("%s/%s.tmp" % (directory, name), "%s/%s" % (directory, name))
    io.fsync_dir(directory)

def open_shared(io, rank, path):
    """Collective: rank 0 creates path, and the other ranks open it."""
    file = create_file(io, path) if rank == 0 else None
    io.barrier()
    return file if rank == 0 else io.open(path)

def close_shared(io, rank, file, sync = True):
    """Collective: rank 0 syncs the writes of all ranks."""
    io.barrier()
    if rank == 0 and sync:
        io.fsync(file)
    io.close(file)

def format_number(number):
    text = str(number)
    return " " * (8 - len(text)) + text

def read_number(io, path):
    text = str(io.read_file(path, 0, 8)).strip()
    if not text.isdigit():
        fail("%s does not start with a number" % path)
    return int(text)

def mark_saved(io, step, owner = "all"):
    io.mark("saved/%s/%d" % (owner, step))

def was_saved(io, step, owner = "all"):
    return step <= steps and io.reached("saved/%s/%d" % (owner, step))

def require_current(io, step, owner = "all"):
    """Fails if the program reported a step after the one that the restart found (0 for none)."""
    if was_saved(io, step + 1, owner):
        fail("the restart found step %d, but step %d was reported as saved" % (step, step + 1))

def find_newest(io, is_present):
    for step in reversed(all_steps):
        if is_present(step):
            return step
    return 0

def holds_file(io, path, data):
    return io.exists(path) and io.holds(path, 0, data)

def expect_block(io, item):
    path, offset, step, rank = item
    io.expect(path, offset, get_block(io, step, rank))

def expect_shared_file(io, path, offset, step):
    io.for_each([(path, offset + rank * block_size, step, rank) for rank in range(ranks)], expect_block)

def expect_rank_files(io, prefix, step):
    io.for_each([("%s%d" % (prefix, rank), 0, step, rank) for rank in range(ranks)], expect_block)

def list_rank_steps():
    return [(rank, step) for rank in range(ranks) for step in all_steps]

def get_text(io, name, length):
    digits = io.sha256("%s/%s" % (label, name))[:61]
    return (digits * (length // len(digits) + 1))[:length]

def encode_u32(number):
    return bytes([number & 255, number >> 8 & 255, number >> 16 & 255, number >> 24])

def decode_u32(data):
    number = 0
    for index, byte in enumerate(data.elems()):
        number |= byte << 8 * index
    return number

def read_optional(io, path):
    return io.read_file(path) if io.exists(path) else b""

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
