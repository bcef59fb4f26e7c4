# Ranks save shards of a training checkpoint. The restart removes staging directories and all but two checkpoints.
# Fix: the shards are written to a staging directory, which is renamed when it is complete.
load("lib/files.star", "read_json", "remove_directory", "write_file")

ranks = 4
steps = [100, 200, 300]
shard_sizes = {"model": 120000, "optimizer": 240000}

def setup(io):
    io.mkdir("/output")

def run(io, rank):
    for step in steps:
        directory = "/output/staging-%d" % step
        if rank == 0:
            io.mkdir(directory)
        io.barrier()
        for kind, size in shard_sizes.items():
            write_file(io, "%s/%s.%d" % (directory, kind, rank), io.pattern("%s/%d/%d" % (kind, step, rank), size))
        io.barrier()
        if rank == 0:
            write_file(io, directory + "/state.json", json.encode({"step": step}))
            io.fsync_dir(directory)
            io.rename(directory, "/output/checkpoint-%d" % step)
            io.fsync_dir("/output")
            io.mark("saved %d" % step)

def restart(io):
    for name in io.list_dir("/output"):
        if name.startswith("staging-"):
            remove_directory(io, "/output/" + name)
    for name in io.list_dir("/output")[:-2]:
        remove_directory(io, "/output/" + name)
    io.fsync_dir("/output")

def check(io):
    newest_step = max([0] + [int(name.split("-")[1]) for name in io.list_dir("/output")])
    for step in steps:
        if step > newest_step and io.reached("saved %d" % step):
            fail("saved step %d is missing" % step)
    if newest_step == 0:
        return
    directory = "/output/checkpoint-%d" % newest_step
    step = read_json(io, directory + "/state.json")["step"]
    for rank in range(ranks):
        for kind, size in shard_sizes.items():
            io.expect("%s/%s.%d" % (directory, kind, rank), 0, io.pattern("%s/%d/%d" % (kind, step, rank), size))
