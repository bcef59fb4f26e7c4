#!/bin/bash
# Bug: A job whose finding is known stays unfinished for minutes, because its pairs of crashes have no total budget
# Exit status: 1 while the bug shows, 0 if series.star gets the complete verdict "failed", 2 if the set-up or the control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
export TMPDIR=$work_directory

# check_workload prints the job's status and verdict. Arguments: the workload, and the timeout in seconds.
check_workload() {
	timeout $(($2 + 10)) crashcut check "$1" --quiet --json --parallelism 1 --timeout "$2s" >report.json 2>errors.txt
	grep -o '"status":"[a-z]*","verdict":"[a-z]*"' report.json | head -1 | cut -d'"' -f4,8 | tr '"' ' '
}

cp "$case_directory/series.star" . || exit 2
sed 's/^STEP_COUNT = .*/STEP_COUNT = 5/; s/^FIELD_COUNT = .*/FIELD_COUNT = 2/; s/^ranks = .*/ranks = 2/' series.star >control.star
result=$(check_workload control.star 300)
if [ "$result" != "complete failed" ]; then
	cat errors.txt
	echo "SETUP FAILED: the control is '$result', expected 'complete failed'"
	exit 2
fi
start_time=$SECONDS
result=$(check_workload series.star 570)
case $result in
"complete failed") echo "OK: series.star is '$result' after $((SECONDS - start_time)) s" ;;
"") cat errors.txt; echo "SETUP FAILED: series.star has no report"; exit 2 ;;
*) echo "BUG: series.star is '$result' after $((SECONDS - start_time)) s, expected 'complete failed' as for the control"; exit 1 ;;
esac
