DATA = "a" * 9000
def run(io, rank):
    for index in range(30):
        io.write(io.create("/part%d" % index), 0, "x" * 9000)
        if index == 15:
            file = io.create("/journal.tmp")
            io.write(file, 0, DATA)
            io.fsync(file)
            io.rename("/journal.tmp", "/journal")
            io.fsync_dir("/")
            io.mark("saved")
            io.rename("/journal", "/table")
            io.fsync_dir("/")
def restart(io):
    if io.exists("/journal"):
        file = io.create("/table", stripe_count = 4)
        io.write(file, 0, io.read_file("/journal"))
        io.attempt(io.fsync, file)
        io.fsync_dir("/")
        io.unlink("/journal")
        io.fsync_dir("/")
def check(io):
    if io.reached("saved"):
        io.expect("/table", 0, DATA)
