#!/bin/bash
# Bug: an accepted risk covers a `restart` that no longer repairs another file in the states of the finding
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
# test_gate control|trigger OLD_SCRIPT NEW_SCRIPT
test_gate() {
	rm -rf witnesses; cp "$2" job.star
	crashcut check -q --skip-fix-tests --json job.star --witness-directory witnesses >baseline.jsonl 2>/dev/null
	crashcut accept witnesses/*.witness --reason accepted | tee risks.txt; cp "$3" job.star
	crashcut check -q --skip-fix-tests job.star --accepted-risks risks.txt >/dev/null 2>&1
	report_status "$1" "$3, --accepted-risks" $? 1
	crashcut check -q --skip-fix-tests job.star --baseline baseline.jsonl --fail-on new >/dev/null 2>&1
	report_status "$1" "$3, --fail-on new" $? 1
}
cp "$case_directory"/*.star .
for name in two_fails one_condition json_log; do
	sed s/EARLY/False/ $name.star >old.star; sed s/EARLY/True/ $name.star >${name}_skipped.star
	test_gate "$([ $name = two_fails ] && echo control || echo trigger)" old.star ${name}_skipped.star
done
exit $result
