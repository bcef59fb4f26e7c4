# Each rank unpacks an image layer and records it as committed. The restart unpacks the layers without such a record again.
# Fix: the unpacked files and their directories are synced before the record.
load("lib/files.star", "read_json", "remove_directory", "replace_file", "write_file")

ranks = 3
file_sizes = {"program": 700000, "library.so": 180000, "certificates": 40000, "timezone": 561, "config": 2300}

def unpack_layer(io, layer):
    directory = "/snapshots/%d" % layer
    io.mkdir(directory)
    for name, size in file_sizes.items():
        path = directory + "/" + name
        write_file(io, path, io.pattern(path, size))
    io.fsync_dir(directory)
    io.fsync_dir("/snapshots")
    replace_file(io, "/committed/%d" % layer, json.encode({"directory": directory}))

def setup(io):
    io.mkdir("/snapshots")
    io.mkdir("/committed")

def run(io, rank):
    unpack_layer(io, rank)

def restart(io):
    for layer in range(ranks):
        if not io.exists("/committed/%d" % layer):
            if io.exists("/snapshots/%d" % layer):
                remove_directory(io, "/snapshots/%d" % layer)
            unpack_layer(io, layer)

def check(io):
    for layer in range(ranks):
        directory = read_json(io, "/committed/%d" % layer)["directory"]
        for name, size in file_sizes.items():
            path = directory + "/" + name
            io.expect(path, 0, io.pattern(path, size))
