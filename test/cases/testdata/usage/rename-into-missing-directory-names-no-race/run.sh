#!/bin/bash
# A rename that races with the mkdir of its destination directory names no racing call, and cannot be accepted.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
# check_race CALL
check_race() {
	cat >job.star <<END
ranks = 2
def setup(io):
    io.close(io.create("/state.tmp"))
def run(io, rank):
    if rank == 0:
        io.mkdir("/out")
    else:
        io.exists("/state.tmp")
        $1
END
	crashcut check --quiet --skip-fix-tests --json job.star >report.jsonl 2>/dev/null
	[ $? = 1 ] || exit 2
	grep -q 'races with mkdir' report.jsonl
}
check_race 'io.create("/out/state")' || exit 2 # Control.
check_race 'io.rename("/state.tmp", "/out/state")' && exit 0
echo "BUG: $(grep -oE '"(title":"[^"]*"|assumptions":\[[^]]*\])' report.jsonl | tr '\n' ' ')"
exit 1
