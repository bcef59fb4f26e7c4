# Objects are named by their SHA-256. A restart discards those whose content does not match, and needs all that a reference names.
# bug no_sync: the reference is replaced while its objects are unsynced.

def setup(io):
    io.mkdir("/objects")
    io.mkdir("/refs")

def run(io, rank):
    for step in all_steps:
        names = []
        for index in range(writes):
            data = get_piece(io, step, rank, index)
            names.append(io.sha256(data))
            write_file(io, "/objects/" + names[-1], data, sync = bug == None)
        io.fsync_dir("/objects")
        replace_text(io, "/refs", str(rank), "\n".join(names))

def check(io):
    intact = set()
    for name in io.list_dir("/objects"):
        if io.sha256(io.read_file("/objects/" + name)) == name:
            intact.add(name)
    for reference in io.list_dir("/refs"):
        if not reference.endswith(".tmp"):
            missing = [name for name in str(io.read_file("/refs/" + reference)).split() if name not in intact]
            if len(missing) > 0:
                fail("reference %s names missing objects: %s" % (reference, ", ".join(missing)))
