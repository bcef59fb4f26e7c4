# Rank 0 only prunes: it polls until all writers have published a step, and then removes their previous one.
# bug no_sync: a writer does not sync its file before it publishes it.
# bug early_removal ranks>=3: rank 0 removes the previous step once the first writer has published.

writers = range(1, ranks)

def get_path(step, writer):
    return "/run/step%d.%d" % (step, writer)

def setup(io):
    io.mkdir("/run")

def prune_steps(io):
    for step in all_steps:
        for writer in writers[:1] if bug == "early_removal" and step == steps else writers:
            while not io.exists(get_path(step, writer)):
                pass
        io.fsync_dir("/run")
        mark_saved(io, step)
        for writer in writers if step > 1 else []:
            io.unlink(get_path(step - 1, writer))

def run(io, rank):
    if rank == 0:
        prune_steps(io)
        return
    for step in all_steps:
        path = get_path(step, rank)
        write_file(io, path + ".tmp", get_block(io, step, rank), sync = bug != "no_sync")
        io.rename(path + ".tmp", path)

def check(io):
    step = find_newest(io, lambda step: was_saved(io, step))
    if step > 0:
        io.for_each([(get_path(step, writer), 0, step, writer) for writer in writers], expect_block)
