#!/bin/bash
# Bug: the rule for one file of a traced program covers another, if the last temporary file is discarded or there are two renames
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
grep -q saved "$2" || exit 0
grep -qxE 'old|new' "$1/disk/state" || { echo "state is destroyed"; exit 2; }
[ "$(cat "$1/disk/log")" = new ] || { echo "log is lost"; exit 1; }
X
chmod +x check.sh
# test_gate control|trigger DESCRIPTION BODY_OF_REPLACE_FILE. The later program also replaces state without a sync.
test_gate() {
	rm -rf witnesses
	for version in old new; do
		rm -rf data; mkdir -p data $version; for name in state log settings; do printf old >data/$name; done
		[ $version = old ] && code=: || code='replace_file state new'
		crashcut trace "$flag" disk=data --checker check.sh -o $version/job.trace -- sh -c "replace_file() { printf \$2 >data/tmp; $3; }
			$code; replace_file log new; replace_file settings old; sync data; echo saved" >/dev/null 2>&1 </dev/null || exit 2
	done
	crashcut check -q --json --witness-directory witnesses old/job.trace >baseline.jsonl 2>/dev/null
	for witness in witnesses/*; do crashcut accept "$witness" --reason "the log may be lost"; done | tee risks.txt
	crashcut check -q new/job.trace --accepted-risks risks.txt >/dev/null 2>&1; report_status "$1" "$2, --accepted-risks" $? 1
	crashcut check -q new/job.trace --baseline baseline.jsonl --fail-on new >/dev/null 2>&1; report_status "$1" "$2, --fail-on new" $? 1
}
for flag in --server --stripefs; do
	test_gate control "one rename" 'mv data/tmp data/$1'
	test_gate trigger "rename only if changed" 'if cmp -s data/tmp data/$1; then rm data/tmp; else mv data/tmp data/$1; fi'
	test_gate trigger "two renames" 'mv data/tmp data/ready; mv data/ready data/$1'
	test_gate trigger "a remaining temporary file" 'cmp -s data/tmp data/$1 || mv data/tmp data/$1'
done
exit $result
