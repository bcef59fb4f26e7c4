#!/bin/bash
# A script that only renames its unsynced journal, and removes it at the end, must not be "fixed". Status 1: the bug shows.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
# write_script JOURNAL_PATH LAST_STATEMENT
write_script() {
	cat >job.star <<END
def setup(io):
    io.write(io.create("/state"), 0, "old")
def run(io, rank):
    path = "$1"
    io.write(io.create("/journal.tmp"), 0, "new") # The fsync is missing in every version.
    io.rename("/journal.tmp", path)
    io.fsync_dir("/")
    state = io.open("/state")
    io.write(state, 0, "new")
    io.fsync(state)
    $2
def check(io):
    if io.exists("/journal"):
        io.expect("/journal", 0, "new")
END
}
status=0
for last_statement in pass 'io.unlink(path)'; do # The first is the control.
	write_script /journal "$last_statement"
	crashcut check --quiet -j 2 --skip-fix-tests --json job.star >baseline.json; [ $? = 1 ] || exit 2
	write_script /state.wal "$last_statement"
	crashcut check --quiet -j 2 --baseline baseline.json job.star | grep -E 'application, (fixed|absent)' | tee mark.txt
	grep -q 'application, fixed' mark.txt && { echo "BUG: fixed with the last statement $last_statement"; status=1; }
done
exit $status
