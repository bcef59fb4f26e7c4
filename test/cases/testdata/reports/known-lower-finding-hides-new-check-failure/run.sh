#!/bin/bash
# A known finding of the file system that has no orderings hides a new bug of the script, and --fail-on new exits with 0.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
# write_job DATA
write_job() {
	cat >job.star <<END
def run(io, rank):
    io.write(io.create("/log"), 0, "started")
    file = io.create("/state")
    io.write(file, 0, "$1")
    io.fsync(file)
    io.fsync_dir("/")
    io.mark("saved")
def check(io):
    if io.reached("saved"):
        io.expect("/state", 0, "right")
END
}
# The contract strict stands for any build with a finding of the file system that lasts to the end of the run.
check_job() { crashcut check --quiet --skip-fix-tests --json --contract strict job.star "$@" 2>/dev/null; }
for model in ext4-ordered posix; do
	write_job right
	check_job --model $model >baseline.jsonl
	[ $? = 1 ] || exit 2
	check_job --model $model --baseline baseline.jsonl --fail-on new >/dev/null || exit 2
	write_job wrong
	check_job --model $model --baseline baseline.jsonl --fail-on new >/dev/null
	status=$?
	[ $model = posix ] || [ $status = 1 ] || exit 2 # Control: on ext4-ordered, the known findings have orderings.
done
[ $status != 0 ] || { echo "BUG: a script that now always writes wrong data passes --fail-on new"; exit 1; }
