# Text of many records, of which each sector holds several versions.
LINES = ['{"step": %d, "padding": "%s"}' % (index, "x" * (index * 7 % 40)) for index in range(36)]

def setup(io):
    io.create("/log", stripe_count=1)

def run(io, rank):
    file, offset = io.open("/log"), 0
    for index, line in enumerate(LINES):
        io.write(file, offset, line + "\n")
        offset += len(line) + 1
        if index == 9:
            io.fsync(file)

def read_text(io): return str(io.read_file("/log"))
def read_lines(io): return read_text(io).split("\n")

def find_last_step(io):
    step = -1
    for line in read_lines(io)[:-1]:
        record = json.decode(line, None)
        if record == None:
            break
        step = record["step"]
    return step

OBSERVATIONS = [
    lambda io: len(read_lines(io)) % 2 == 0,
    lambda io: read_lines(io)[:20] == LINES[:20],
    lambda io: LINES[25] in read_lines(io),
    lambda io: read_text(io).count("\n") > 17,
    lambda io: read_text(io).endswith("}\n"),
    lambda io: read_text(io).startswith("\n".join(LINES[:30])),
    lambda io: read_text(io).find("\x00") % 3 == 0,
    lambda io: read_text(io).rfind("}") % 2 == 0,
    lambda io: len(read_text(io).rstrip("\x00")) == io.size("/log"),
    lambda io: find_last_step(io) % 2 == 0,
]
