# Rank 0 installs each step in two phases: the live parts move to a backup, and the new ones move in. The restart completes that.
# bug no_sync: the new parts are not synced before they are installed.
# bug repeated_backup: the restart repeats the first phase, which moves installed parts to the backup.

snapshot_names = ["part.%d" % rank for rank in range(ranks)] + ["step"]

def move_files(io, source, destination, names):
    for name in names:
        io.rename(source + "/" + name, destination + "/" + name)
    io.fsync_dir(destination)
    io.fsync_dir(source)

def create_backup(io, names):
    move_files(io, "/db/live", "/db/backup", names)
    io.rename("/db/phase1", "/db/phase2")
    io.fsync_dir("/db")

def install_snapshot(io, names):
    move_files(io, "/db/new", "/db/live", names)
    io.unlink("/db/phase2")
    io.fsync_dir("/db")

def remove_files(io, directory, names):
    for name in names:
        io.unlink(directory + "/" + name)
    io.fsync_dir(directory)

def setup(io):
    for directory in ["/db", "/db/live", "/db/new", "/db/backup"]:
        io.mkdir(directory)

def run(io, rank):
    for step in all_steps:
        write_file(io, "/db/new/part.%d" % rank, get_block(io, step, rank), sync = bug != "no_sync")
        io.barrier()
        if rank == 0:
            write_text(io, "/db/new/step", format_number(step))
            io.fsync_dir("/db/new")
            io.close(io.create("/db/phase1"))
            io.fsync_dir("/db")
            mark_saved(io, step)
            old_names = snapshot_names if step > 1 else []
            create_backup(io, old_names)
            install_snapshot(io, snapshot_names)
            remove_files(io, "/db/backup", old_names)
        io.barrier()

def restart(io):
    io.fsync_dir("/db")  # A killed job may have left the phase unsynced.
    if io.exists("/db/phase1"):
        create_backup(io, io.list_dir("/db/live"))
    if io.exists("/db/phase2"):
        if bug == "repeated_backup":
            move_files(io, "/db/live", "/db/backup", io.list_dir("/db/live"))
        install_snapshot(io, io.list_dir("/db/new"))
    for directory in ["/db/new", "/db/backup"]:
        remove_files(io, directory, io.list_dir(directory))

def check(io):
    step = read_number(io, "/db/live/step") if io.exists("/db/live/step") else 0
    require_current(io, step)
    if step > 0:
        expect_rank_files(io, "/db/live/part.", step)
