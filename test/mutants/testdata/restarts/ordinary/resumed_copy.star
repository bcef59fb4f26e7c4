# The restart continues a copy at the offset that a progress file holds.
# bug unsynced_resume: the restart does not sync the copy before it saves its progress.
ranks = 1
chunk_size, chunk_count = 9000, 12

def copy_from(io, offset, sync):
    source, copy = io.open("/source"), io.open("/copy")
    while offset < io.size("/source"):
        io.write(copy, offset, io.read(source, offset, chunk_size))
        offset += chunk_size
        if sync:
            io.fsync(copy)
        replace_file(io, "/progress", str(offset))

def setup(io):
    write_file(io, "/source", io.pattern("source", chunk_size * chunk_count))
    write_file(io, "/copy", "")

def run(io, rank):
    copy_from(io, 0, True)

def restart(io):
    copy_from(io, int(read_text(io, "/progress") or "0"), not bug)

def check(io):
    io.expect("/copy", 0, io.pattern("source", chunk_size * chunk_count))
