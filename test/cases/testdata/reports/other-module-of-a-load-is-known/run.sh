#!/bin/bash
# The hash of a script omits the module of a load, so a new bug is known and passes --fail-on new.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
echo 'HEADER = "version 1"' >version1.star
echo 'HEADER = "version 2"' >version2.star
# write_job MODULE_OF_THE_WRITER SYNC_STATEMENT
write_job() {
	cat >job.star <<END
load("version1.star", LOG_HEADER = "HEADER")
load("version2.star", INDEX_HEADER = "HEADER")
load("$1", STATE_HEADER = "HEADER")
def run(io, rank):
    io.write(io.create("/log"), 0, LOG_HEADER)
    io.write(io.create("/index"), 0, INDEX_HEADER)
    file = io.create("/state")
    io.fsync_dir("/")
    io.write(file, 0, STATE_HEADER)
    $2
    io.mark("saved")
def check(io):
    if io.reached("saved"):
        io.expect("/state", 0, "version 2")
END
}
check_job() { crashcut check --quiet --skip-fix-tests --json --model posix job.star "$@" 2>/dev/null; }
write_job version2.star 'io.fsync(file)'
check_job >/dev/null || exit 2
write_job version1.star 'io.fsync(file)' # The wrong module is a bug of its own.
check_job >/dev/null
[ $? = 1 ] || exit 2
write_job version2.star pass
check_job >baseline.jsonl
[ $? = 1 ] || exit 2
write_job version1.star 'unused = 0' # Control: with any other edit, the gate does not pass.
check_job --baseline baseline.jsonl --fail-on new >/dev/null && exit 2
write_job version1.star pass
check_job --baseline baseline.jsonl --fail-on new >current.jsonl || exit 0
echo "BUG: a script that now always writes the wrong header has the status 0: $(grep -o '"changes":{[^}]*}' current.jsonl)"
exit 1
