# Each rank stores a document as chunks, and compacts them into a snapshot that is named by its hash. The restart compacts again.
# Bug: compaction removes every file that it has read, even the snapshot that it has just rewritten.
load("lib/files.star", "decode_u32", "encode_u32", "replace_file")

ranks = 2
change_count = 8
change_size = 10000

def get_change(io, rank, index):
    return encode_u32(index) + io.pattern("%d/%d" % (rank, index), change_size - 4)

def load_changes(io, directory):
    changes = {}
    for name in io.list_dir(directory):
        data = io.read_file(directory + "/" + name)
        for offset in range(0, len(data), change_size):
            changes[decode_u32(data[offset:offset + 4])] = data[offset:offset + change_size]
    return changes

def compact_document(io, directory):
    names = io.list_dir(directory)
    if len(names) < 2:
        return
    changes, snapshot = load_changes(io, directory), b""
    for index in sorted(changes):
        snapshot += changes[index]
    snapshot_name = "snapshot-" + io.sha256(snapshot)[:16]
    replace_file(io, directory + "/" + snapshot_name, snapshot)
    for name in names:
        io.unlink(directory + "/" + name)
    io.fsync_dir(directory)

def setup(io):
    for rank in range(ranks):
        io.mkdir("/document%d" % rank)

def run(io, rank):
    for index in range(change_count):
        replace_file(io, "/document%d/chunk-%d" % (rank, index), get_change(io, rank, index))
        io.mark("saved %d/%d" % (rank, index))
    compact_document(io, "/document%d" % rank)

def restart(io, rank):
    directory = "/document%d" % rank
    for name in io.list_dir(directory):
        if name.endswith(".tmp"):
            io.unlink(directory + "/" + name)
    compact_document(io, directory)

def check(io):
    for rank in range(ranks):
        changes = load_changes(io, "/document%d" % rank)
        for index in range(change_count):
            if io.reached("saved %d/%d" % (rank, index)) and changes.get(index) != get_change(io, rank, index):
                fail("document %d has lost change %d" % (rank, index))
