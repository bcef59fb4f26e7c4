#!/bin/bash
# Bug: the rule for a printed line covers every line with the same first 80 bytes
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >check.sh <<'E'
#!/bin/sh
[ "$(cat "$1/disk/f")" = new ] && exit 0
grep -q committed "$2" && { echo "committed data is lost"; exit 2; }
grep -q written "$2" && { echo "written data is lost"; exit 1; }
exit 0
E
chmod +x check.sh
# The earlier program prints "written" before its sync, which is accepted. The later one prints "committed" and has no sync.
test_prefix() {
	rm -rf witnesses
	for version in old new; do
		rm -rf data; mkdir -p data $version; printf old >data/f
		[ $version = old ] && code='echo "$0 written"; sync data/f' || code=:
		crashcut trace --server disk=data --checker check.sh -o $version/job.trace -- \
			sh -c 'printf new 1<>data/f; '"$code"'; echo "$0 committed"' "$2" >/dev/null 2>&1 || exit 2
	done
	crashcut check -q --json --witness-directory witnesses old/job.trace >baseline.jsonl
	crashcut accept witnesses/*.witness --reason accepted | tee risks.txt
	crashcut check -q new/job.trace --accepted-risks risks.txt 2>/dev/null | grep -E '^(ACCEPTED|FAILED)|Damage'
	report_status "$1" "--accepted-risks, prefix of ${#2} bytes" "${PIPESTATUS[0]}" 1
	crashcut check -q new/job.trace --baseline baseline.jsonl --fail-on new >/dev/null
	report_status "$1" "--fail-on new, prefix of ${#2} bytes" $? 1
}
test_prefix control "INFO writer restart.nc:"
test_prefix trigger "INFO lakemoor.ocean.checkpoint.writer /scratch/projects/ocean/output/restart.nc:"
exit $result
