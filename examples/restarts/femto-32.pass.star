# Each replica appends a frame per cycle, and every fourth cycle has a checkpoint. The restart computes the cycle after it.
# Fix: the restart truncates each trajectory to the cycle of the checkpoint.
load("lib/files.star", "read_json", "replace_file")

ranks = 4
cycle_count = 12
checkpoint_interval = 4
frame_size = 30000

def get_frame(io, rank, cycle):
    return io.pattern("%d/%d" % (rank, cycle), frame_size)

def setup(io):
    io.mkdir("/md")
    replace_file(io, "/md/checkpoint", json.encode({"cycle": 0}))
    for rank in range(ranks):
        io.close(io.create("/md/trajectory.%d" % rank))

def run(io, rank):
    file = io.open("/md/trajectory.%d" % rank)
    for cycle in range(cycle_count):
        io.write(file, cycle * frame_size, get_frame(io, rank, cycle))
        if (cycle + 1) % checkpoint_interval == 0:
            io.fsync(file)
            io.barrier()
            if rank == 0:
                replace_file(io, "/md/checkpoint", json.encode({"cycle": cycle + 1}))
    io.close(file)

def restart(io, rank):
    cycle = read_json(io, "/md/checkpoint")["cycle"]
    path = "/md/trajectory.%d" % rank
    file = io.open(path)
    io.truncate(file, cycle * frame_size)
    io.write(file, io.size(path), get_frame(io, rank, cycle))
    io.fsync(file)
    io.close(file)

def check(io):
    frame_count = read_json(io, "/md/checkpoint")["cycle"] + 1
    for rank in range(ranks):
        path = "/md/trajectory.%d" % rank
        if io.size(path) != frame_count * frame_size:
            fail("%s does not have %d frames" % (path, frame_count))
        for cycle in range(frame_count):
            io.expect(path, cycle * frame_size, get_frame(io, rank, cycle))
