# Each rank overwrites three replicas in turn, each behind its SHA-256. A restart needs two valid ones, and takes the newest.
# bug late_sync: the replicas are synced only after all three are written.

replica_count, quorum = 3, 2

def encode_replica(io, step, rank):
    body = encode_u32(step) + get_block(io, step, rank)
    return bytes(io.sha256(body)) + body

def setup(io):
    for replica in range(replica_count):
        io.mkdir("/drive%d" % replica)
        for rank in range(ranks):
            write_file(io, "/drive%d/object.%d" % (replica, rank), encode_replica(io, 0, rank))

def run(io, rank):
    files = [io.open("/drive%d/object.%d" % (replica, rank)) for replica in range(replica_count)]
    for step in all_steps:
        for file in files:
            write_block(io, file, 0, encode_replica(io, step, rank))
            if bug == None:
                io.fsync(file)
        if bug != None:
            for file in files:
                io.fsync(file)
        mark_saved(io, step, rank)

def check(io):
    for rank in range(ranks):
        replicas = [io.read_file("/drive%d/object.%d" % (replica, rank)) for replica in range(replica_count)]
        valid = [data[64:] for data in replicas if str(data[:64]) == io.sha256(data[64:])]
        if len(valid) < quorum:
            fail("object %d has %d valid replicas" % (rank, len(valid)))
        require_current(io, max([decode_u32(body[:4]) for body in valid]), rank)
