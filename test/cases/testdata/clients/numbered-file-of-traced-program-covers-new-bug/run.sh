#!/bin/bash
# A new missing fsync of a traced program must not be known because the baseline has one on a file whose name is a step number or a date.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'kill $process_ids 2>/dev/null; wait; cd / && rm -rf "$work_directory"' EXIT
cat >save.sh <<'E'
# Usage: save.sh PLOT_NAME SYNCS_MANIFEST. The plot is never synced, which is the bug that the baseline knows.
cd data
echo plot >"$1"
echo manifest >manifest
sync .
if [ "$2" = yes ]; then sync manifest; fi
echo saved
E
cat >check.sh <<'E'
#!/bin/sh
grep -q saved "$2" || exit 0
cd "$1/disk"
[ "$(cat manifest)" = manifest ] || exit 2
[ "$(cat [0-9]*)" = plot ] || exit 1
E
chmod +x check.sh
trace_program() {
	rm -rf data && mkdir data
	crashcut trace --server disk=data --checker check.sh --output job.trace -- sh save.sh "$@" >trace.log 2>&1 || finish_test 2 "SETUP: $(cat trace.log)"
}
# run_gate PLOT_NAME returns the status of the gate after the sync of the manifest is removed.
run_gate() {
	trace_program "$1" yes
	crashcut check --quiet --json job.trace >baseline.json
	[ $? = 1 ] || finish_test 2 "SETUP: the baseline has no finding"
	trace_program "$1" no
	crashcut check --quiet --baseline baseline.json --fail-on new job.trace >check.log
	status=$?
	echo "$1: status $status"
	grep -E '\[application' check.log
	return $status
}
run_gate 0120
[ $? = 1 ] || finish_test 2 "CONTROL: the new bug is not new beside a name of four digits"
for name in 000120 2027-01-10; do
	run_gate $name && finish_test 1 "BUG: the missing fsync of the manifest is known, and --fail-on new exits with 0"
done
finish_test 0 "OK"
