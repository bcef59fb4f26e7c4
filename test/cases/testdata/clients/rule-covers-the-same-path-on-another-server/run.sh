#!/bin/bash
# Bug: the rule for a file of a traced program covers the same path on another server
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
# test_gate control|trigger NAME_ON_PRIMARY
# The earlier program writes a copy on the server cache without a sync, which is accepted. The later one also overwrites the primary copy without a sync.
test_gate() {
	cat >check.sh <<E
#!/bin/sh
grep -q saved "\$2" || exit 0
grep -qxE 'old|new' "\$1/primary/$2" || { echo "the primary copy is lost"; exit 2; }
[ "\$(cat "\$1/cache/state")" = new ] || { echo "the cached copy is lost"; exit 1; }
E
	chmod +x check.sh; rm -rf witnesses
	for version in old new; do
		rm -rf primary cache; mkdir -p primary cache $version; printf old >primary/$2; printf old >cache/state
		[ $version = old ] && code=: || code="printf new >primary/$2"
		crashcut trace --server primary=primary --server cache=cache --checker check.sh -o $version/job.trace -- \
			sh -c "printf new >cache/state; $code; echo saved" >/dev/null 2>&1 || exit 2
	done
	crashcut check -q --json --witness-directory witnesses old/job.trace >baseline.jsonl
	for witness in witnesses/*; do crashcut accept "$witness" --reason "the cache may be lost"; done | tee risks.txt
	crashcut check -q new/job.trace --accepted-risks risks.txt 2>/dev/null | grep -E '^(ACCEPTED|FAILED)|Damage|\[application'
	report_status "$1" "primary/$2, --accepted-risks" "${PIPESTATUS[0]}" 1
	crashcut check -q new/job.trace --baseline baseline.jsonl --fail-on new >/dev/null 2>&1
	report_status "$1" "primary/$2, --fail-on new" $? 1
}
test_gate control checkpoint
test_gate trigger state
exit $result
