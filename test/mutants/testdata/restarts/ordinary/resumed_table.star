# The restart cuts a CSV file after its last expected row, and appends the remaining rows.
# bug row_count: the restart trusts the size of the file.
ranks = 1
rows = ["%d,%s\n" % (index, "7" * (200 + index % 5)) for index in range(30)]

def append_rows(io, file, first_index, offset):
    for index in range(first_index, len(rows)):
        io.write(file, offset, rows[index])
        offset += len(rows[index])
        if index % 5 == 4:
            io.fsync(file)

def setup(io):
    write_file(io, "/table", "")

def run(io, rank):
    append_rows(io, io.open("/table"), 0, 0)

def restart(io):
    text, row_count, offset = read_text(io, "/table"), 0, 0
    for row in rows:
        if len(text) < offset + len(row) or not bug and text[offset:offset + len(row)] != row:
            break
        row_count, offset = row_count + 1, offset + len(row)
    file = io.open("/table")
    io.truncate(file, offset)
    append_rows(io, file, row_count, offset)

def check(io):
    io.expect("/table", 0, "".join(rows))
