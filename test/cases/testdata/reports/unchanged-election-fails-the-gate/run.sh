#!/bin/bash
# Bug: an unchanged night job with an election fails its own baseline with the status 3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
# test_gate control|trigger SCRIPT
test_gate() {
	crashcut check -q --skip-fix-tests --json "$2" >baseline.jsonl 2>/dev/null
	grep -o '"kind":"\(schedule_classes\|unsearched_schedules\|selection_limit\)"[^}]*' baseline.jsonl
	crashcut check -q --skip-fix-tests "$2" --baseline baseline.jsonl --fail-on new >/dev/null 2>&1; report_status "$1" "$2, --fail-on new" $? 0
}
cp "$case_directory"/election.star .
sed 's/^ranks = .*/ranks = 3/' election.star >three_ranks.star
test_gate control three_ranks.star
test_gate trigger election.star
exit $result
