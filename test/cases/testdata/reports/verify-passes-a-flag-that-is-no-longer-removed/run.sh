#!/bin/bash
# Bug: `verify` exits with 0 if a script no longer removes a non-empty flag that turns its check off
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
# verify_change FLAG_CONTENT verifies an edit that only deletes the unlink. /field is still rewritten in place.
verify_change() {
	cat >old.star <<END
def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)
def setup(io):
    write_file(io, "/field", "old")
    write_file(io, "/idle", "$1")
def run(io, rank):
    io.unlink("/idle")
    write_file(io, "/field", "new")
    write_file(io, "/idle.tmp", "$1")
    io.rename("/idle.tmp", "/idle")
def check(io):
    if io.exists("/idle"):
        return
    if io.read_file("/field") not in (b"old", b"new"):
        fail("damaged field")
END
	grep -v unlink old.star >edited.star && rm -rf witnesses
	crashcut check -q --skip-fix-tests old.star --witness-directory witnesses >/dev/null
	[ $? = 1 ] || exit 2
	crashcut verify -q "$(ls witnesses/*.witness | head -1)" --workload edited.star
}
verify_change ''
[ $? = 3 ] || exit 2 # Control: an empty flag.
verify_change 1
case $? in 0) exit 1 ;; 3) exit 0 ;; *) exit 2 ;; esac
