# Calls on names: moves of files and directories within and across the metadata servers, and removals.
# The directories of one parent alternate between the servers, so each loop covers both cases.
parents = ["/a", "/b", "/c"]

def write_file(io, path):
    file = io.create(path, stripe_count = 1)
    io.write(file, 0, io.pattern(path, 100))
    io.fsync(file)
    io.close(file)

def setup(io):
    for parent in parents:
        io.mkdir(parent)
    for parent in parents:
        for name in ["staging", "outer", "outer/inner", "old"]:
            io.mkdir("%s/%s" % (parent, name))
        for name in ["result", "previous", "staging/part", "outer/inner/data", "old/part"]:
            write_file(io, "%s/%s" % (parent, name))

def run(io, rank):
    for index, parent in enumerate(parents):
        other = parents[(index + 1) % len(parents)]

        # Move a file away, and rename it there.
        io.rename(parent + "/result", other + "/incoming")
        io.rename(other + "/incoming", other + "/archived")

        # Move a file into a new directory.
        io.mkdir(parent + "/new")
        io.rename(other + "/previous", parent + "/new/previous")

        # Empty directories, and remove them.
        io.rename(parent + "/staging/part", other + "/part")
        io.rmdir(parent + "/staging")
        io.rename(parent + "/old/part", other + "/part")
        io.rmdir(parent + "/old")

        # Exchange a directory with its parent.
        io.rename(parent + "/outer/inner", other + "/inner")
        io.rename(parent + "/outer", other + "/inner/outer")

        # Create several files, and sync their names together.
        for name in ["first", "second"]:
            io.close(io.create("%s/%s" % (parent, name), stripe_count = 1))
        io.fsync_dir(parent)
