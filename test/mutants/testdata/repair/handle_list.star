# Insertions: 1. A sync after the loop would cover only the last file.
NAMES = ["u", "v", "w"]

def run(io, rank):
    io.mkdir("/out.tmp")
    files = {name: io.create("/out.tmp/" + name) for name in NAMES}
    for index in range(3):
        for name in NAMES:
            io.write(files[name], index, name)
    io.fsync_dir("/out.tmp")
    io.rename("/out.tmp", "/out")

def check(io):
    if io.exists("/out"):
        for name in NAMES:
            io.expect("/out/" + name, 0, name * 3)
