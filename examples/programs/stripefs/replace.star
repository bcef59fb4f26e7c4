# Replaces a file via rename, without the fsync that must come before the rename.

def save(io, path, label):
    file = io.create(path, stripe_count=2, stripe_size=4096)
    io.write(file, 0, io.pattern(label, 8192))
    io.close(file)

def setup(io):
    save(io, "/state", "old")

def run(io, rank):
    save(io, "/state.tmp", "new")
    io.rename("/state.tmp", "/state")

def check(io):
    if io.read_file("/state") not in [io.pattern(label, 8192) for label in ["old", "new"]]:
        fail("/state is neither the old nor the new version")
