# Each rank appends one JSON object per line. A restart decodes the lines until one does not parse.
# bug early_acknowledgement: a step is acknowledged before its fsync.

def get_event(io, rank, index):
    return {"index": index, "values": get_text(io, "%d/%d" % (rank, index), transfer_size)}

def setup(io):
    io.mkdir("/events")
    for rank in range(ranks):
        io.close(create_file(io, "/events/%d.jsonl" % rank))

def run(io, rank):
    file, offset = io.open("/events/%d.jsonl" % rank), 0
    for step in all_steps:
        for index in range((step - 1) * writes, step * writes):
            line = json.encode(get_event(io, rank, index)) + "\n"
            io.write(file, offset, line)
            offset += len(line)
        if bug != None:
            mark_saved(io, step, rank)
        io.fsync(file)
        if bug == None:
            mark_saved(io, step, rank)
    io.close(file)

def check(io):
    io.for_each(range(ranks), check_events)

def check_events(io, rank):
    events = []
    for index, line in enumerate(str(io.read_file("/events/%d.jsonl" % rank)).splitlines()):
        event = json.decode(line, None)
        if type(event) != "dict" or event != get_event(io, rank, index):
            break
        events.append(event)
    require_current(io, len(events) // writes, rank)
