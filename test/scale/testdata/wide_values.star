# Starlark values with many parts, each of which depends on its own sector.
COUNT = 9

def get_document(version):
    return json.encode({"k%d" % index: [version + index, "p" * 499] for index in range(COUNT)})

def setup(io):
    io.write(io.create("/cells", stripe_count=1), 0, "".join([str(index) * 512 for index in range(COUNT)]))
    io.write(io.create("/document", stripe_count=1), 0, get_document(10))
    io.write(io.create("/versions", stripe_count=1), 0, io.pattern("v", 3 * 512))

def run(io, rank):
    io.write(io.open("/cells"), 0, "".join(["abcdefghi"[index] * 512 for index in range(COUNT)]))
    io.write(io.open("/document"), 0, get_document(21))
    for version in range(18):
        io.write(io.open("/versions"), 0, io.pattern("v%d" % version, 3 * 512))

def read_cells(io): return [str(io.read_file("/cells", 512 * index, 1)) for index in range(COUNT)]
def list_new(io): return [cell for cell in read_cells(io) if cell.isalpha()]
def read_document(io): return json.decode(str(io.read_file("/document")))
def join_arguments(a, b, c, d, e, f = "", *others): return a + b + c + d + e + f + "".join(others)

def count_in_dictionary(io):
    counts = {"new": 0, "old": 0}
    for index, cell in enumerate(read_cells(io)):
        counts["new" if cell.isalpha() else "old"] += 1
        counts[index] = 1
        if cell.isalpha():
            counts.pop(index)
    return counts["new"] + 2 * len(counts)

def find_depth(cells):
    if cells and cells[0].isalpha():
        return 1 + find_depth(cells[1:])
    return 0

def select_value(io):
    for cell, value in zip(read_cells(io), [None, 3, "", "s", b"", b"b", [1], (), 2.5]):
        if cell.isdigit():
            return value
    return {}

OBSERVATIONS = [
    lambda io: not select_value(io),
    lambda io: select_value(io) in (3, b"b", [1], 2.5),
    lambda io: sorted(read_cells(io))[0] in "a8",
    lambda io: list(reversed(list_new(io)))[:7] == list("ihgfedc".elems()),
    lambda io: min(list_new(io) + ["z"]) + max(list_new(io) + ["0"]) == "ai",
    lambda io: set("abcdefghi".elems()).issubset(set(read_cells(io))),
    lambda io: len(set(read_cells(io)) & set("acdefghi".elems())) % 2 == 0,
    lambda io: join_arguments(*read_cells(io)) == "abcdefghi",
    lambda io: "%s%s%s%s%s%s%s%s%s" % tuple(read_cells(io)) == "abcdefghi",
    lambda io: "-".join(read_cells(io)).split("-")[8] == "i",
    lambda io: "".join(read_cells(io)).endswith(("0", "1", "2", "3", "4", "5", "7i")),
    lambda io: "defgh" in "".join(list_new(io)),
    lambda io: count_in_dictionary(io) % 2 == 0,
    lambda io: find_depth(read_cells(io)) % 2 == 0,
    lambda io: read_document(io)["k8"][0] == 29,
    lambda io: len([key for key, value in read_document(io).items() if value[0] > 20]) % 2 == 0,
    lambda io: read_document(io) == json.decode(get_document(21)),
    lambda io: io.crc32(io.read_file("/versions")) in [io.crc32(io.pattern("v%d" % version, 3 * 512)) for version in (4, 9, 16, 17)],
]
