#!/bin/bash
# Bug: `verify` exits with 0 if the final status is published under another name, and is a JSON value or a number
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
	crashcut verify -q witnesses/*.witness --workload "$2" 2>&1 | tail -1
	return "${PIPESTATUS[0]}"
}
cp "$case_directory"/*.star .
for name in literal json number; do
	sed 's|"/status", True|"/state", True|; s|"/step", 1|"/latest", 1|' ${name}_status.star >renamed.star
	verify_change ${name}_status.star renamed.star; status=$?
	report_status "$([ $name = literal ] && echo control || echo trigger)" "$name status" $status 3
done
exit $result
