# The ranks append each step to a shared history file. The restart truncates the file to the step that the pointer names.
# bug no_sync: the history is not synced before the pointer moves.

def setup(io):
    io.mkdir("/run")
    io.close(create_file(io, "/run/history"))
    write_text(io, "/run/pointer", json.encode({"step": 0}))

def run(io, rank):
    file = io.open("/run/history")
    for step in all_steps:
        write_block(io, file, ((step - 1) * ranks + rank) * block_size, get_block(io, step, rank))
        io.barrier()
        if rank == 0:
            if bug == None:
                io.fsync(file)
            replace_text(io, "/run", "pointer", json.encode({"step": step}))
            mark_saved(io, step)
    io.close(file)

def read_step(io):
    return json.decode(str(io.read_file("/run/pointer")))["step"]

def restart(io):
    file = io.open("/run/history")
    io.truncate(file, read_step(io) * ranks * block_size)
    io.fsync(file)
    io.close(file)

def check(io):
    step = read_step(io)
    require_current(io, step)
    if io.size("/run/history") != step * ranks * block_size:
        fail("the history does not end at step %d" % step)
    if step > 0:
        expect_shared_file(io, "/run/history", (step - 1) * ranks * block_size, step)
