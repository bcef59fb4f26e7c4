#!/bin/bash
# The finding of an unchanged traced program must stay known if a printed duration or a random name differs between two runs.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'kill $process_ids 2>/dev/null; wait; cd / && rm -rf "$work_directory"' EXIT
# RUN_VALUE stands for what the clock or the random generator returns, so that the case is deterministic.
cat >duration.sh <<'E'
echo state >data/state
echo "saved in $RUN_VALUE ms"
E
cat >identifier.sh <<'E'
echo state >"data/state-$RUN_VALUE"
echo saved
E
cat >check.sh <<'E'
#!/bin/sh
! grep -q saved "$2" || [ "$(cat "$1"/disk/state*)" = state ]
E
chmod +x check.sh
trace_program() {
	rm -rf data && mkdir data
	RUN_VALUE=$2 crashcut trace --server disk=data --checker check.sh --output job.trace -- sh "$1" >trace.log 2>&1 || finish_test 2 "SETUP: $(cat trace.log)"
}
# compare_runs PROGRAM FIRST_VALUE SECOND_VALUE returns the status of the gate.
compare_runs() {
	trace_program "$1" "$2"
	crashcut check --quiet --json job.trace >baseline.json
	[ $? = 1 ] || finish_test 2 "SETUP: the baseline has no finding"
	trace_program "$1" "$3"
	crashcut check --quiet --json --baseline baseline.json --fail-on new job.trace >result.json
	status=$?
	echo "$*: status $status, $(grep -o '"changes":{[^}]*}' result.json)"
	return $status
}
compare_runs duration.sh 1.2 1.3 && compare_runs identifier.sh 123456 654321 || finish_test 2 "CONTROL: a decimal fraction or a long number is not known"
failure_count=0
compare_runs duration.sh 12 13 || failure_count=$((failure_count + 1))
compare_runs identifier.sh 3fa9c1d2e4b7 b81e77a0c5f3 || failure_count=$((failure_count + 1))
[ $failure_count = 0 ] && finish_test 0 "OK"
finish_test 1 "BUG: $failure_count of 2 unchanged programs fail --fail-on new"
