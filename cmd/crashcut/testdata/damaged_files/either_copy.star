def run(io, rank):
    io.mark("saved")
    for path in ["/copy.a", "/log", "/copy.b", "/index"]:
        io.close(io.create(path))
    io.fsync_dir("/")

def check(io):
    names = io.list_dir("/")
    if io.reached("saved") and not ("index" in names and ("copy.a" in names or "copy.b" in names)):
        fail("no output")
