#!/bin/bash
# Bug: `verify` exits with 0 for a script that only renames its marker, if `setup` has the marker of the previous run
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >template.star <<'END'
def setup(io):
    io.mkdir("/run")
    if HAS_PREVIOUS_RUN:
        io.write(io.create("/run/data"), 0, "old")
        io.create("/run/done")
def run(io, rank):
    if HAS_PREVIOUS_RUN:
        io.unlink("/run/done")
        io.fsync_dir("/run")
    io.write(io.create("/run/data"), 0, "new")  # The fsync is missing.
    io.fsync_dir("/run")
    io.create("/run/MARKER")
    io.fsync_dir("/run")
def check(io):
    if io.exists("/run/done") and io.read_file("/run/data") not in (b"old", b"new"):
        fail("incomplete data")
END
verify_renamed_marker() {
	sed "s/HAS_PREVIOUS_RUN/$1/; s/MARKER/done/" template.star >job.star
	sed "s/HAS_PREVIOUS_RUN/$1/; s/MARKER/finished/" template.star >renamed.star
	rm -rf witnesses
	crashcut check --quiet job.star --skip-fix-tests --witness-directory witnesses >/dev/null 2>&1
	[ $? = 1 ] || finish_test 2 "SETUP: no finding"
	crashcut verify --quiet "$(ls witnesses/*.witness | head -1)" --workload renamed.star >verify.txt 2>&1
	verify_status=$?
	echo "HAS_PREVIOUS_RUN=$1: status $verify_status: $(tail -1 verify.txt)"
	return $verify_status
}
verify_renamed_marker False
[ $? = 3 ] || finish_test 2 "CONTROL failed"
verify_renamed_marker True && finish_test 1 "BUG: the renamed marker passes"
exit 0
