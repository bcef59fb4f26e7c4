# A manifest lists the size and CRC of each shard. A restart verifies them, and falls back to the previous step.
# bug no_sync: the previous step is deleted while the shards are unsynced.

def setup(io):
    io.mkdir("/model")

def run(io, rank):
    for step in all_steps:
        file = create_file(io, "/model/shard.%d.%d" % (step, rank))
        write_block(io, file, 0, get_block(io, step, rank))
        if rank == 0:
            shards = {"shard.%d.%d" % (step, other): [block_size, io.crc32(get_block(io, step, other))] for other in range(ranks)}
            write_text(io, "/model/manifest.%d" % step, json.encode({"step": step, "shards": shards}))
        if bug == None:
            io.fsync(file)
        io.close(file)
        io.barrier()
        if rank == 0:
            io.fsync_dir("/model")
            mark_saved(io, step)
            if step > 1:
                io.unlink("/model/manifest.%d" % (step - 1))

def is_intact(io, shards):
    for name, (size, checksum) in shards.items():
        data = read_optional(io, "/model/" + name)
        if len(data) != size or io.crc32(data) != checksum:
            return False
    return True

def check(io):
    names = [name for name in io.list_dir("/model") if name.startswith("manifest.")]
    for name in sorted(names, key = lambda name: int(name.split(".")[1]), reverse = True):
        manifest = json.decode(str(io.read_file("/model/" + name)), None)
        if manifest and is_intact(io, manifest["shards"]):
            require_current(io, manifest["step"])
            return
    require_current(io, 0)
