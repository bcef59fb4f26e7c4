#!/bin/bash
# Bug: A missing `fsync` in a script of about 320 calls is never reported: the search for the causes of failing pairs has no total budget
# Exit status: 1 while the bug shows, 0 if table.star gets the complete verdict "failed", 2 if the set-up or the control fails.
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

cp "$case_directory/table.star" . || exit 2
sed 's/^RECORD_COUNT = .*/RECORD_COUNT = 12/' table.star >control.star
result=$(check_workload control.star 300)
if [ "$result" != "complete failed" ]; then
	cat errors.txt
	echo "SETUP FAILED: the control is '$result', expected 'complete failed'"
	exit 2
fi
start_time=$SECONDS
result=$(check_workload table.star 570)
case $result in
"complete failed") echo "OK: table.star is '$result' after $((SECONDS - start_time)) s" ;;
"") cat errors.txt; echo "SETUP FAILED: table.star has no report"; exit 2 ;;
*) echo "BUG: table.star is '$result' after $((SECONDS - start_time)) s, expected 'complete failed' as for the control"; exit 1 ;;
esac
