#!/bin/bash
# Bug: One bug of a symmetric `restart` is evaluated several times for each of 24 ranks, so a script of 200 calls takes many core-minutes
# Exit status: 1 while the bug shows, 0 if mirror.star gets the complete verdict "failed", 2 if the set-up or the control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
export TMPDIR=$work_directory

# check_workload prints the job's status and verdict. Arguments: the workload, and the timeout in seconds.
check_workload() {
	timeout $(($2 + 10)) crashcut check "$1" --quiet --json --parallelism 4 --timeout "$2s" >report.json 2>errors.txt
	grep -o '"status":"[a-z]*","verdict":"[a-z]*"' report.json | head -1 | cut -d'"' -f4,8 | tr '"' ' '
}

cp "$case_directory/mirror.star" . || exit 2
sed 's/^DATA_SIZE = .*/DATA_SIZE = 20000/' mirror.star >control.star
result=$(check_workload control.star 300)
if [ "$result" != "complete failed" ]; then
	cat errors.txt
	echo "SETUP FAILED: the control is '$result', expected 'complete failed'"
	exit 2
fi
start_time=$SECONDS
result=$(check_workload mirror.star 570)
# The limit is on processor time, because the wall time of one slot also counts the waits for a core.
cpu_seconds=$(grep -o '"cpu_seconds":[0-9]*' report.json | cut -d: -f2)
if [ "$result" = "complete failed" ] && ! [ "$cpu_seconds" -le 570 ]; then
	echo "BUG: mirror.star takes $cpu_seconds core-seconds, expected at most 570"
	exit 1
fi
case $result in
"complete failed") echo "OK: mirror.star is '$result' after $((SECONDS - start_time)) s and $cpu_seconds core-seconds" ;;
"") cat errors.txt; echo "SETUP FAILED: mirror.star has no report"; exit 2 ;;
*) echo "BUG: mirror.star is '$result' after $((SECONDS - start_time)) s, expected 'complete failed' as for the control"; exit 1 ;;
esac
