# Advice: Call fsync on /a after the write
def run(io, rank):
    io.write(io.create("/a"), 0, "data")
    io.fsync_dir("/")
    io.mark("saved")

def check(io):
    if io.reached("saved"):
        io.expect("/a", 0, "data")
