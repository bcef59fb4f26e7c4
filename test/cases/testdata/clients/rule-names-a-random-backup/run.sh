#!/bin/bash
# Bug: the rules of an unchanged traced program name a random backup, and accept no later run
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >check.sh <<'X'
#!/bin/sh
[ ! -e "$1/disk/state" ] || grep -qxE 'old|new[12]' "$1/disk/state" || { echo "state is destroyed"; exit 1; }
X
chmod +x check.sh
# test_gate control|trigger DESCRIPTION BACKUP_COMMAND. Both traces are of the same program.
test_gate() {
	rm -rf witnesses
	for version in old new; do
		rm -rf data; mkdir -p data $version; printf old >data/state
		crashcut trace "$flag" disk=data --checker check.sh -o $version/job.trace -- sh -c "for step in 1 2; do
			printf new\$step >data/state.tmp; $3; mv data/state.tmp data/state; sync data; rm \$backup; done" >/dev/null 2>&1 </dev/null || exit 2
	done
	crashcut check -q --json --witness-directory witnesses old/job.trace >baseline.jsonl 2>/dev/null
	for witness in witnesses/*; do crashcut accept "$witness" --reason accepted; done | tee risks.txt
	crashcut check -q new/job.trace --accepted-risks risks.txt >/dev/null 2>&1; report_status "$1" "$flag, $2, --accepted-risks" $? 0
	crashcut check -q new/job.trace --baseline baseline.jsonl --fail-on new >/dev/null 2>&1; report_status "$1" "$flag, $2, --fail-on new" $? 0
}
for flag in --server --stripefs; do
	test_gate control "constant backup name" 'backup=data/state.old; mv data/state $backup'
	test_gate trigger "random backup name" 'backup=$(mktemp -u data/state.XXXXXX); mv data/state $backup'
done
exit $result
