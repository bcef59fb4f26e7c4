#!/bin/bash
# Bug: A fixed file name is masked as a mkstemp name, so a new bug in another file is `known` and `ACCEPTED`
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
# requires: python3
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >program.py <<'END'
import os, sys
for name in sys.argv[2:]:
    descriptor = os.open("data/" + name, os.O_RDWR | os.O_CREAT | os.O_EXCL, int(sys.argv[1], 8))
    os.write(descriptor, b"new")  # The fsync is missing.
os.fsync(os.open("data", os.O_RDONLY))
print("saved")
END
cat >check.star <<'END'
def check(io):
    if io.reached("saved"):
        for name in io.list_dir("/.final/disk"):
            io.expect("/disk/" + name, 0, b"new")
END
trace_program() {
	rm -rf data && mkdir data
	crashcut trace --server disk=data --checker check.star --output job.trace -- python3 program.py "$@" >/dev/null 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
}
# reject_second_file MODE returns 0 if the bug in the second file fails both gates.
reject_second_file() {
	rm -rf witnesses && trace_program "$1" cache_v2.db
	crashcut check --quiet job.trace --json --witness-directory witnesses >baseline.jsonl 2>/dev/null
	crashcut accept witnesses/*.witness --reason test >risks.txt && cat risks.txt || finish_test 2 "SETUP: no rule"
	trace_program "$1" cache_v2.db state_v2.db
	crashcut check --quiet job.trace --baseline baseline.jsonl --fail-on new >/dev/null 2>&1
	gate_status=$?
	crashcut check --quiet job.trace --accepted-risks risks.txt >/dev/null 2>&1
	accepted_status=$?
	echo "mode $1: --fail-on new $gate_status, --accepted-risks $accepted_status"
	[ $gate_status$accepted_status = 11 ]
}
reject_second_file 644 || finish_test 2 "CONTROL failed"
reject_second_file 600 || finish_test 1 "BUG: the new bug in state_v2.db has status 0"
