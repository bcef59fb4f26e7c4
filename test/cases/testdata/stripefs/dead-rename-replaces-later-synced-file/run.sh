#!/bin/bash
# Bug: The `rename` of a killed job takes effect at any later time, and destroys a file that another job has synced since
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"
create_cluster ext4-ordered
run_job setup.star || fail_setup "setup.star failed"

# run_round IS_LISTED_EARLY kills the first job at a random time, and returns 1 if the result of the second job is lost.
run_round() {
	start_job first_job.star first.log
	wait_until grep -q running first.log
	kill -KILL "$job_pid"
	wait "$job_pid" 2>/dev/null
	job_pids=()
	if $1; then run_job reader.star >/dev/null 2>&1; fi
	run_job second_job.star || fail_setup "second_job.star failed"
	content=$(run_job reader.star 2>&1) || fail_setup "reader.star failed: $content"
	[ "$content" = "second job" ]
}

for round in {1..40}; do run_round true || fail_setup "control, with a listing of /staging before the second job: $content"; done
for round in {1..250}; do
	run_round false || report_bug "in round $round, a listing of /staging replaced the second job's synced result by that of the killed $content"
	[ $SECONDS -lt 120 ] || break
done
# The kill hits the window in about 2% of the rounds. This search tries every position.
unset CRASHCUT_CONFIG
timeout 300 crashcut check -q -j 4 --skip-fix-tests --faults rank-kill "$input_directory/takeover.star" >output.txt 2>&1
status=$?
[ $status = 1 ] && report_bug "the rename of a killed rank replaces a later synced file in takeover.star"
[ $status = 0 ] || fail_setup "check exited with $status"
report_success "no rename of a killed job replaced a later result"
