#!/bin/bash
# Bug: `verify` exits with 3 for a correct fix that keeps the old checkpoint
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
# verify_change OLD_SCRIPT NEW_SCRIPT
verify_change() {
	rm -rf witnesses
	crashcut check -q --skip-fix-tests "$1" --witness-directory witnesses >/dev/null 2>&1
	[ $? = 1 ] || return 9
	crashcut verify -q --allow-absent witnesses/*.witness --workload "$2" 2>&1 | tail -1
	return "${PIPESTATUS[0]}"
}
cp "$case_directory"/*.star .
grep -v unlink early_unlink.star >kept.star
crashcut check -q kept.star >/dev/null 2>&1; report_status control "check of the fixed scripts" $? 0
verify_change early_unlink.star kept.star; report_status trigger "the old checkpoint is kept" $? 0
exit $result
