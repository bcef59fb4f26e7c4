#!/bin/bash
# Bug: `verify` exits with 3 for a correct fix that makes the fallback of the check unnecessary
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
# verify_change OLD_SCRIPT NEW_SCRIPT
verify_change() {
	rm -rf witnesses
	crashcut check -q --skip-fix-tests "$1" --witness-directory witnesses >/dev/null 2>&1
	[ $? = 1 ] || return 9
	crashcut verify -q --allow-absent witnesses/*.witness --workload "$2" 2>&1 | tail -1
	return "${PIPESTATUS[0]}"
}
cat >old.star <<'X'
def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    return file
def setup(io):
    write_file(io, "/state", "old END")
    write_file(io, "/state.bak", "older END")
def run(io, rank):
    write_file(io, "/state.bak", io.read_file("/state"))
    write_file(io, "/state", "new END")
def is_valid(io, path):
    return io.exists(path) and io.read_file(path) in (b"older END", b"old END", b"new END")
def check(io):
    if not is_valid(io, "/state") and not is_valid(io, "/state.bak"):
        fail("no valid copy")
X
sed 's|    write_file(io, "/state", "new END")|    io.fsync(write_file(io, "/state.tmp", "new END"))\n    io.rename("/state.tmp", "/state")|' old.star >renamed.star
sed 's|    write_file(io, "/state.bak", io.read_file("/state"))|    io.fsync(write_file(io, "/state.bak", io.read_file("/state")))|' old.star >synced.star
verify_change old.star synced.star; report_status control "synced backup" $? 0
verify_change old.star renamed.star; report_status trigger "temporary file, fsync and rename" $? 0
exit $result
