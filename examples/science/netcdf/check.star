"""Checks a classic netCDF file (CDF-1, CDF-2 or CDF-5) to which the program appends records.

After the Nth line SAVED_LINE, the file must have N more records than at the start, with the bytes of the uncrashed run.
The header and the fixed variables may have an earlier content until the next such line after their change.
"""

PATH = "/disk/history.nc"
SAVED_LINE = "saved"

# Set this if readers use every record that the header counts, whether or not it was reported as saved.
TRUSTS_RECORD_COUNT = False

MAGIC_LENGTH = 4
MAX_HEADER_LENGTH = 1 << 20
TYPE_SIZES = [0, 1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8]

def decode_integer(data):
    value = 0
    for digit in data.elems():
        value = value * 256 + digit
    return value

def pad_length(length):
    return (length + 3) // 4 * 4

def read_layout(io, path):
    """Returns the size of the record count, its value, the offset of the first record, the length of a record and that of its last padding."""
    header = io.read_file(path, 0, MAX_HEADER_LENGTH)
    if header[:3] != b"CDF":
        fail("%s is not a classic netCDF file" % path)
    version = decode_integer(header[3:MAGIC_LENGTH])
    count_size = 8 if version == 5 else 4
    position = [MAGIC_LENGTH]

    def read_integer(size = count_size):
        position[0] += size
        return decode_integer(header[position[0] - size:position[0]])

    def skip_values(value_size):
        length = pad_length(value_size * read_integer())
        position[0] += length

    def read_list_length():
        read_integer(4)
        return read_integer()

    def skip_attributes():
        for _ in range(read_list_length()):
            skip_values(1)
            skip_values(TYPE_SIZES[read_integer(4)])

    record_count = read_integer()
    dimension_lengths, offsets, lengths, fixed_end = [], [], [], 0
    for _ in range(read_list_length()):
        skip_values(1)
        dimension_lengths.append(read_integer())
    skip_attributes()
    for _ in range(read_list_length()):
        skip_values(1)
        shape = [dimension_lengths[read_integer()] for _ in range(read_integer())]
        skip_attributes()
        length = TYPE_SIZES[read_integer(4)]
        read_integer()
        offset = read_integer(4 if version == 1 else 8)
        for dimension_length in shape:
            length *= dimension_length or 1
        if shape[:1] == [0]:
            offsets.append(offset)
            lengths.append(length)
        else:
            fixed_end = offset + length
    record_length = 0
    for length in lengths:
        record_length += pad_length(length) if len(lengths) > 1 else length
    padding_length = -lengths[-1] % 4 if len(lengths) > 1 else 0
    return count_size, record_count, min(offsets or [fixed_end or io.size(path)]), record_length, padding_length

def read_fixed_part(io, path):
    """Returns the offset and the bytes of the header after its record count, with the fixed variables."""
    count_size, _, first_offset, _, _ = read_layout(io, path)
    start = MAGIC_LENGTH + count_size
    return start, io.read_file(path, start, first_offset - start)

def find_source(io, initial_count):
    """Returns the path of the last version of the uncrashed run whose fixed part the file has, and may still have."""
    source = "/.final" + PATH
    versions = ["/.versions%s/%d" % (PATH, index) for index in range(len(io.list_dir("/.versions" + PATH)))]
    versions = [version for version in versions if io.holds(version, 0, b"CDF")]
    later_part = read_fixed_part(io, source)
    first_part = read_fixed_part(io, versions[0])
    for version in reversed(versions):
        if later_part == first_part:
            break
        fixed_part = read_fixed_part(io, version)
        next_line = "%s#%d" % (SAVED_LINE, max(read_layout(io, version)[1] - initial_count, 0) + 1)
        if fixed_part != later_part and not io.reached(next_line) and io.holds(PATH, *fixed_part):
            return version
        later_part = fixed_part
    return source

def check(io):
    has_initial = io.exists("/.initial" + PATH)
    initial_count = read_layout(io, "/.initial" + PATH)[1] if has_initial else 0
    source, final_count = find_source(io, initial_count), read_layout(io, "/.final" + PATH)[1]
    count_size, _, first_offset, record_length, padding_length = read_layout(io, source)
    if initial_count == 0 and (has_initial or io.reached(SAVED_LINE)):
        io.expect(PATH, *read_fixed_part(io, source))
    records = []
    for index in range(final_count):
        # The first record stands for the rest of the header and the fixed variables too.
        start = first_offset + index * record_length if index > 0 else MAGIC_LENGTH + count_size

        # Without fill values, the library writes the padding only when it closes the file.
        end = first_offset + (index + 1) * record_length - padding_length
        records.append((source, index, index + 1 - initial_count, count_size, start, end))
    io.for_each(records, check_record)

def check_record(io, record):
    source, index, line_count, count_size, start, end = record
    is_saved = line_count <= 0 or io.reached("%s#%d" % (SAVED_LINE, line_count))
    if not is_saved and not (TRUSTS_RECORD_COUNT and io.exists(PATH)):
        return
    record_count = decode_integer(io.read_file(PATH, MAGIC_LENGTH, count_size))
    if index < record_count:
        io.expect(PATH, start, io.read_file(source, start, end - start))
    elif is_saved:
        fail("%s has %d records, but record %d was saved" % (PATH, record_count, index))
