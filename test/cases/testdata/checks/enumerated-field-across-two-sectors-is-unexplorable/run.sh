#!/bin/bash
# Bug: a check of `enumerate(data.elems())` is slow and leaves states unexplorable for a field that spans two sectors with about 40 versions
# known-bug
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
# check_field OFFSET. returns 1 if a state is unexplorable. The run budget only shortens the case.
check_field() {
	cat >field.star <<END
OFFSET = $1
def setup(io):
    io.write(io.create("/field", stripe_count = 1), 0, "\x00" * 4110)
def run(io, rank):
    file = io.open("/field")
    for step in range(1, 40):
        value = step * 2779759537339038923
        io.write(file, OFFSET, bytes([(value >> 8 * index) % 128 for index in range(8)]))
        if step % 7 == 3:
            io.truncate(file, OFFSET + 3)
def check(io):
    data = io.read_file("/field", OFFSET - 4, 16)
    if len([index for index, byte in enumerate(data.elems()) if byte != 0]) % 3 == 1 and data[4:6] not in (b"", b"\x00\x00"):
        fail("the field is torn")
END
	crashcut check --parallelism 1 --skip-fix-tests --run-budget 2048 field.star >report.txt
	[ $? = 1 ] && grep '^FAILED' report.txt || exit 2
	! grep -q '^FAILED.*unexplorable' report.txt
}
check_field 4080 || exit 2 # Control: the field lies in one sector.
check_field 4090
