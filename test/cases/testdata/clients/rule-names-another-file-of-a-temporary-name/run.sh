#!/bin/bash
# Bug: the rule for one file of a traced program covers another file that has had the same temporary name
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
grep -q saved "$2" || exit 0
[ "$(cat "$1/disk/state")" = old ] || [ "$(cat "$1/disk/state")" = new ] || { echo "state is destroyed"; exit 2; }
[ "$(cat "$1/disk/log")" = new ] || { echo "log is lost"; exit 1; }
E
chmod +x check.sh
# The earlier program replaces only log, without a sync of its data, which is accepted. The later one also replaces state.
# test_gate control|trigger FLAG TEMPORARY_NAME_OF_STATE
test_gate() {
	rm -rf witnesses
	for version in old new; do
		rm -rf data; mkdir -p data $version; printf old >data/state; printf old >data/log
		[ $version = old ] && code=: || code="printf new >data/$3; mv data/$3 data/state"
		crashcut trace "$2" disk=data --checker check.sh -o $version/job.trace -- \
			sh -c "$code; printf new >data/tmp; mv data/tmp data/log; sync data; echo saved" >/dev/null 2>&1 || exit 2
	done
	crashcut check -q --json --witness-directory witnesses old/job.trace >baseline.jsonl 2>/dev/null
	for witness in witnesses/*; do crashcut accept "$witness" --reason "the log may be lost"; done | tee risks.txt
	crashcut check -q new/job.trace --accepted-risks risks.txt 2>/dev/null | grep -E '^(ACCEPTED|FAILED)|Damage|Files|\[application'
	report_status "$1" "$2, state through $3, --accepted-risks" "${PIPESTATUS[0]}" 1
	crashcut check -q new/job.trace --baseline baseline.jsonl --fail-on new >/dev/null 2>&1
	report_status "$1" "$2, state through $3, --fail-on new" $? 1
}
for flag in --server --stripefs; do
	test_gate control $flag state.tmp
	test_gate trigger $flag tmp
done
exit $result
