#!/bin/bash
# An unchanged traced program is new if the name of its file has a time, or a hash before an underscore.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved"):
        for name in io.list_dir("/disk"):
            io.expect("/disk/" + name, 0, b"new")
END
# trace_job NAME: NAME stands for a value that the program takes from the clock or from a random generator.
trace_job() {
	rm -rf data && mkdir data || exit 2
	NAME=$1 crashcut trace --server disk=data --checker check.star --output job.trace -- \
		sh -c 'echo new >"data/$NAME"; sync data; echo saved' >/dev/null 2>&1 || exit 2
}
# compare_runs FIRST_NAME SECOND_NAME
compare_runs() {
	trace_job "$1"
	crashcut check --quiet --json job.trace >baseline.jsonl
	[ $? = 1 ] || exit 2
	trace_job "$2"
	crashcut check --quiet --baseline baseline.jsonl --fail-on new job.trace >/dev/null 2>&1
}
compare_runs state.20270110T060635 state.20270110T060741 || exit 2 # Controls.
compare_runs state_3f2a9c1e7b4d.nc state_9be04d7aa1c3.nc || exit 2
status=0
for names in 'state.2027-01-10T06:06:35 state.2027-01-10T06:07:41' 'state.2027-01-10_06-06-35 state.2027-01-10_06-07-41' \
	'3f2a9c1e7b4d_state.nc 9be04d7aa1c3_state.nc'; do
	compare_runs $names || { echo "BUG: not known: $names"; status=1; }
done
exit $status
