# Without a barrier, each rank writes its file and then a marker. Rank 0 polls for all markers, and publishes the step.
# bug no_sync: a rank does not sync its file before it creates the marker.
# bug early_marker ranks>=2: a rank creates the marker before it writes its file.

def wait_for_path(io, path):
    while not io.exists(path):
        pass

def setup(io):
    io.mkdir("/run")

def run(io, rank):
    for step in all_steps:
        directory = "/run/step%d" % step
        if rank == 0:
            io.mkdir(directory)
        wait_for_path(io, directory)
        if bug == "early_marker":
            io.close(io.create("%s/done.%d" % (directory, rank)))
        write_file(io, "%s/state.%d" % (directory, rank), get_block(io, step, rank), sync = bug != "no_sync")
        if bug != "early_marker":
            io.close(io.create("%s/done.%d" % (directory, rank)))
        if rank == 0:
            for writer in range(ranks):
                wait_for_path(io, "%s/done.%d" % (directory, writer))
            io.fsync_dir(directory)
            io.fsync_dir("/run")
            replace_text(io, "/run", "latest", format_number(step))
            mark_saved(io, step)

def check(io):
    step = read_number(io, "/run/latest") if io.exists("/run/latest") else 0
    require_current(io, step)
    if step > 0:
        expect_rank_files(io, "/run/step%d/state." % step, step)
