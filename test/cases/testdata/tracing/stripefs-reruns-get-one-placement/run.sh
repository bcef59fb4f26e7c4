#!/bin/bash
# With --stripefs, an unused directory must not hide a missing wait.
work_directory=$(mktemp -d); trap 'rm -rf "$work_directory"' EXIT; cd "$work_directory" || exit 2
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >check.sh <<'E'
#!/bin/sh
[ ! -e "$1/disk/z/marker" ] || [ -e "$1/disk/a/part" ]
E
chmod +x check.sh
# check_program DIRECTORIES CODE
check_program() {
	rm -rf data; mkdir data; (cd data; mkdir $1)
	timeout 100 crashcut trace --stripefs disk=data --checker check.sh -o job.trace -- sh -c "$2" 2>/dev/null || return 9
	timeout 100 crashcut check -q job.trace 2>&1 | grep -E '^(PASSED|BOUNDED|FAILED|ERROR)|Execution'; return "${PIPESTATUS[0]}"
}
missing_wait=': >data/a/part; sync data/a & sleep 0.3; : >data/z/marker; wait'
check_program "a z" "$missing_wait"; report_status control "missing wait, directories a and z" $? 1
check_program "a m z" ': >data/a/part; : >data/z/marker'; report_status control "no sync, with the unused directory m" $? 1
check_program "a m z" "$missing_wait"; report_status trigger "missing wait, with the unused directory m" $? 1
exit $result
