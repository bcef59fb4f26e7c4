# A snapshot is installed in two phases: the live files move to a backup, and then the new files move in. The restart completes that.
# Fix: a marker file records that the first phase is complete, and the restart syncs what a killed job has left.
load("lib/files.star", "remove_directory", "write_file")

file_sizes = {"schema": 6000, "dictionary": 65536, "bucket.0": 262144, "bucket.1": 262144, "index.0": 131072}

def write_database(io, directory, version):
    io.mkdir(directory)
    for name, size in file_sizes.items():
        write_file(io, directory + "/" + name, io.pattern(version + name, size))
    io.fsync_dir(directory)
    io.fsync_dir("/db")

def create_marker(io, path):
    io.close(io.create(path))
    io.fsync_dir("/db")

def move_files(io, source, destination):
    for name in io.list_dir(source):
        io.rename(source + "/" + name, destination + "/" + name)
    io.fsync_dir(destination)
    io.fsync_dir(source)

def install_snapshot(io):
    if not io.exists("/db/backup"):
        io.mkdir("/db/backup")
        io.fsync_dir("/db")
    if not io.exists("/db/backup-complete"):
        move_files(io, "/db/live", "/db/backup")
        create_marker(io, "/db/backup-complete")
    move_files(io, "/db/new", "/db/live")
    io.unlink("/db/download-complete")
    io.fsync_dir("/db")

def remove_temporary_files(io):
    for directory in ["/db/new", "/db/backup"]:
        if io.exists(directory):
            remove_directory(io, directory)
    if io.exists("/db/backup-complete"):
        io.unlink("/db/backup-complete")
    io.fsync_dir("/db")

def setup(io):
    io.mkdir("/db")
    write_database(io, "/db/live", "old")

def run(io, rank):
    write_database(io, "/db/new", "new")
    create_marker(io, "/db/download-complete")
    io.mark("downloaded")
    install_snapshot(io)
    remove_temporary_files(io)

def restart(io):
    io.syncfs()
    if io.exists("/db/download-complete"):
        install_snapshot(io)
    remove_temporary_files(io)

def holds_version(io, version):
    return all([io.holds("/db/live/" + name, 0, io.pattern(version + name, size)) for name, size in file_sizes.items()])

def check(io):
    if io.list_dir("/db/live") != sorted(file_sizes):
        fail("/db/live does not have the names of file_sizes")
    if not holds_version(io, "new") and (io.reached("downloaded") or not holds_version(io, "old")):
        fail("/db/live has outdated or mixed versions")
