# Each rank rewrites two JSON state files in turn. A restart takes the newer one that parses and has the right CRC.
# bug no_sync: the state files are not synced.

def write_state(io, step, rank):
    fields = [get_text(io, "%d/%d/%d" % (step, rank, index), transfer_size) for index in range(writes)]
    text = json.encode({"crc": io.crc32("".join(fields)), "fields": fields, "step": step})
    write_file(io, "/state/%d.%d.json" % (rank, step % 2), text, sync = bug == None)

def setup(io):
    io.mkdir("/state")
    for rank in range(ranks):
        write_state(io, 0, rank)
        io.close(create_file(io, "/state/%d.1.json" % rank))

def run(io, rank):
    for step in all_steps:
        write_state(io, step, rank)
        mark_saved(io, step, rank)

def check(io):
    io.for_each(range(ranks), check_state)

def check_state(io, rank):
    newest = None
    for slot in range(2):
        state = json.decode(str(io.read_file("/state/%d.%d.json" % (rank, slot))), None)
        if state and io.crc32("".join(state.get("fields", []))) == state.get("crc"):
            if newest == None or state.get("step", 0) > newest:
                newest = state.get("step", 0)
    if newest == None:
        fail("rank %d has no valid state file" % rank)
    require_current(io, newest, rank)
