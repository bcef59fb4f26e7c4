#!/bin/bash
# The finding of an unchanged script is new in each seed that the baseline has no job for.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def run(io, rank):
    io.write(io.create("/state"), 0, "data")
    io.fsync_dir("/")
    io.mark("saved")
def check(io):
    if io.reached("saved"):
        io.expect("/state", 0, "data")
END
check_job() { crashcut check --quiet --skip-fix-tests --json job.star "$@" 2>/dev/null; }
check_job --seeds 2 >baseline.jsonl
[ $? = 1 ] || exit 2
check_job --seed 2 --seeds 2 --baseline baseline.jsonl --fail-on new >/dev/null || exit 2 # Control: the seeds 2 and 3 are known.
check_job --seeds 3 --baseline baseline.jsonl --fail-on new >current.jsonl && exit 0
echo "BUG: with the seeds 0 to 2, the marks are" $(grep -o '"changes":{[^}]*}' current.jsonl)
exit 1
