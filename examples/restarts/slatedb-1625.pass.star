# Batches are stored as numbered WAL files. The restart flushes them to tables, and records its progress in a manifest.
# Fix: the manifest names the last WAL file that is in a table.
load("lib/files.star", "read_json", "replace_file")

batch_count = 6
batch_size = 50000
batches_per_table = 2

def setup(io):
    for directory in ["/db", "/db/wal", "/db/tables"]:
        io.mkdir(directory)
    replace_file(io, "/db/manifest", json.encode({"flushed_id": 0, "tables": []}))

def run(io, rank):
    for wal_id in range(1, batch_count + 1):
        replace_file(io, "/db/wal/%d" % wal_id, io.pattern("batch %d" % wal_id, batch_size))
        io.mark("committed %d" % wal_id)

def restart(io):
    manifest = read_json(io, "/db/manifest")
    wal_ids = sorted([int(name) for name in io.list_dir("/db/wal") if not name.endswith(".tmp")])
    pending_ids = [wal_id for wal_id in wal_ids if wal_id > manifest["flushed_id"]]
    for start in range(0, len(pending_ids), batches_per_table):
        table_ids = pending_ids[start:start + batches_per_table]
        memtable = b""
        for wal_id in table_ids:
            memtable += io.read_file("/db/wal/%d" % wal_id)
        path = "/db/tables/%d.sst" % table_ids[0]
        replace_file(io, path, memtable)
        manifest["tables"].append(path)
        manifest["flushed_id"] = table_ids[-1]
        replace_file(io, "/db/manifest", json.encode(manifest))
    for name in io.list_dir("/db/wal"):
        io.unlink("/db/wal/" + name)

def check(io):
    data = b""
    for path in read_json(io, "/db/manifest")["tables"]:
        data += io.read_file(path)
    for wal_id in range(1, batch_count + 1):
        batch = data[(wal_id - 1) * batch_size:wal_id * batch_size]
        if io.reached("committed %d" % wal_id) and batch != io.pattern("batch %d" % wal_id, batch_size):
            fail("committed batch %d is in no table" % wal_id)
