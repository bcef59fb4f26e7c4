# Files with ordinary and unusual names are made in one directory and archived in others.
NAMES = [".lock", "Run", "run", "journal.tmp", "température 12:00.nc"] + ["member-%d" % index for index in range(14)]
DIRECTORIES = ["/scratch", "/archive", "/tape"]

def setup(io):
    for directory in DIRECTORIES:
        io.mkdir(directory)

def run(io, rank):
    for name in NAMES:
        file = io.create("/scratch/" + name, stripe_count=1)
        io.write(file, 0, io.pattern(name, 100))
        io.fsync(file)
        io.close(file)
    io.fsync_dir("/scratch")
    for name in NAMES[:5]:
        for source, destination in zip(DIRECTORIES, DIRECTORIES[1:]):
            io.rename(source + "/" + name, destination + "/" + name)
            io.fsync_dir(source)
            io.fsync_dir(destination)
    file = io.create("/tape/index.new")
    io.write(file, 0, "\n".join(NAMES))
    io.fsync(file)
    io.rename("/tape/index.new", "/tape/index")
    io.fsync_dir("/tape")
