#!/bin/bash
# Bug: A correct one-rank `restart` is `UNKNOWN` if it writes a JSON index of 150 bytes in blocks of 4 KiB
# Exit status: 1 while the bug shows, 0 if index.star gets the complete verdict "passed", 2 if the set-up or the control fails.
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

cp "$case_directory/index.star" . || exit 2
sed 's/range(0, len(data), 4096)/[0]/; s/data\[offset:offset + 4096\]/data/' index.star >control.star
result=$(check_workload control.star 300)
if [ "$result" != "complete passed" ]; then
	cat errors.txt
	echo "SETUP FAILED: the control is '$result', expected 'complete passed'"
	exit 2
fi
start_time=$SECONDS
result=$(check_workload index.star 570)
case $result in
"complete passed") echo "OK: index.star is '$result' after $((SECONDS - start_time)) s" ;;
"") cat errors.txt; echo "SETUP FAILED: index.star has no report"; exit 2 ;;
*) echo "BUG: index.star is '$result' after $((SECONDS - start_time)) s, expected 'complete passed' as for the control"; exit 1 ;;
esac
