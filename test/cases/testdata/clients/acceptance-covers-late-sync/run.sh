#!/bin/bash
# The entry for an unsynced last step must not accept a new mistake in every other step. Status 1: the bug shows.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    for step in range(1, 5):
        if io.reached("saved %d" % step) or io.exists("/disk/run/done%d" % step):
            io.expect("/disk/run/history", 2 * step - 2, "%d\n" % step)
END
# trace_job TRACE_FLAG STEP_BODY LAST_STEP_BODY
trace_job() {
	rm -rf data && mkdir -p data/run && : >data/run/history || exit 2
	crashcut trace "$1" disk=data --checker check.star --output job.trace -- bash -c "cd data/run
		for step in 1 2 3; do echo \$step >>history; $2; done
		step=4; echo 4 >>history; $3" >/dev/null 2>&1 || exit 2
}
check_job() {
	crashcut check --quiet --accepted-risks risks job.trace 2>/dev/null | grep -E '^[A-Z]+ |Not accepted'
	return "${PIPESTATUS[0]}"
}
# compare_jobs NAME TRACE_FLAG CORRECT_BODY BROKEN_BODY LAST_STEP_BODY
compare_jobs() {
	echo "== $1 ($2)"
	trace_job "$2" "$3" "$5"
	"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" job.trace >risks || exit 2
	check_job || exit 2
	trace_job "$2" "$4" "$5"
	check_job
}
status=0 mark='echo saved $step' marker=': >done$step'
compare_jobs control --server "sync history; $mark" "$mark" "$mark" && exit 2
for flag in --server --stripefs; do
	compare_jobs 'marker before the sync' $flag "sync history; $marker" "$marker; sync history" "$marker" && status=1
	compare_jobs 'missing wait' $flag "(sleep 0.2; sync history) & wait; $mark" "(sleep 0.2; sync history) & $mark; wait" "$mark" && status=1
done
[ $status = 0 ] || echo "BUG: the accepted loss of the last step accepts that of every step"
exit $status
