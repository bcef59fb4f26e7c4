#!/bin/bash
# Bug: The finding of a concurrent traced program is `fixed` by a job that has tested only the observed schedule
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved"):
        io.expect("/disk/f", 0, b"new")
END
# trace_program SYNC_COMMAND FLAGS...
trace_program() {
	rm -rf data && mkdir data && echo old >data/f
	crashcut trace "${@:2}" --server disk=data --checker check.star --output job.trace -- \
		sh -c "(echo new 1<>data/f; $1 data/f) & sleep 1; echo saved" >/dev/null 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
}
trace_program :
crashcut check --quiet job.trace --json >baseline.jsonl 2>/dev/null
[ $? = 1 ] || finish_test 2 "SETUP: no finding"
trace_program sync
crashcut check --quiet job.trace --baseline baseline.jsonl 2>&1 | grep -m1 'application, known' || finish_test 2 "CONTROL failed"
trace_program sync --reruns 0
crashcut check --quiet job.trace --baseline baseline.jsonl 2>&1 | grep 'application, fixed' && finish_test 1 "BUG: the finding is fixed"
exit 0
