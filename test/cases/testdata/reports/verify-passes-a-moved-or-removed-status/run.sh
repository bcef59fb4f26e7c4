#!/bin/bash
# Bug: `verify` exits with 0 if a status moves to another offset, or is renamed and its old file removed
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
	crashcut verify -q witnesses/*.witness --workload "$2" 2>&1 | tail -1
	return "${PIPESTATUS[0]}"
}
cat >json.star <<'X'
def save_status(io, name, is_done):
    file = io.create("/status.tmp")
    io.write(file, 0, json.encode({"done": is_done}))
    io.fsync(file)
    io.rename("/status.tmp", name)
    io.fsync_dir("/")
def run(io, rank):
    save_status(io, "/status", False)
    io.write(io.create("/data"), 0, "new")
    save_status(io, "/status", True)
def check(io):
    if io.exists("/status") and json.decode(str(io.read_file("/status")))["done"] and io.read_file("/data") != b"new":
        fail("incomplete data")
X
cat >header.star <<'X'
def setup(io):
    io.write(io.create("/header"), 0, "........")
def run(io, rank):
    io.write(io.create("/data"), 0, "new")
    file = io.open("/header")
    io.write(file, 0, "done")
    io.fsync(file)
def check(io):
    if io.holds("/header", 0, "done") and io.read_file("/data") != b"new":
        fail("incomplete data")
X
# No changed script syncs /data.
sed 's|"/status", True)|"/result", True)|' json.star >renamed.star
sed 's|"/status", True)|"/result", True); io.unlink("/status")|' json.star >removed.star
sed 's|file, 0, "done"|file, 0, "DONE"|' header.star >other_data.star
sed 's|file, 0, "done"|file, 4, "done"|' header.star >other_offset.star
verify_change json.star renamed.star; report_status control "renamed status" $? 3
verify_change json.star removed.star; report_status trigger "renamed status, and the old one is removed" $? 3
verify_change header.star other_data.star; report_status control "other data" $? 3
verify_change header.star other_offset.star; report_status trigger "equal data at another offset" $? 3
exit $result
