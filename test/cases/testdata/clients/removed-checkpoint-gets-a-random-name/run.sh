#!/bin/bash
# Bug: An unchanged traced program is `new` if it removes its checkpoint after the last step
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >check.star <<'X'
def check(io):
    if io.exists("/disk/state") and not str(io.read_file("/disk/state")).endswith("END"):
        fail("damaged state")
X
# test_gate control|trigger DESCRIPTION EXPECTED_STATUS INITIAL_COMMAND OLD_PROGRAM NEW_PROGRAM
test_gate() {
	rm -rf witnesses
	for version in old new; do
		rm -rf data; mkdir -p data $version; sh -c "$4"
		[ $version = old ] && program=$5 || program=$6
		crashcut trace "$flag" disk=data --checker check.star -o $version/job.trace -- sh -c "$program" >/dev/null 2>&1 </dev/null || exit 2
	done
	crashcut check -q --json --witness-directory witnesses old/job.trace >baseline.jsonl 2>/dev/null
	[ $? = 1 ] || exit 2
	for witness in witnesses/*; do crashcut accept "$witness" --reason accepted; done | tee risks.txt
	crashcut check -q new/job.trace --accepted-risks risks.txt >/dev/null 2>&1; report_status "$1" "$flag, $2, --accepted-risks" $? "$3"
	crashcut check -q new/job.trace --baseline baseline.jsonl --fail-on new >/dev/null 2>&1; report_status "$1" "$flag, $2, --fail-on new" $? "$3"
}
steps='for step in 1 2 3; do name=$(mktemp -u data/tmpXXXXXXXX); printf "$step END" >$name; mv $name data/state; done'
for flag in --server --stripefs; do
	test_gate control "the line precedes the removal" 0 : "$steps; echo done; rm data/state" "$steps; echo done; rm data/state"
	test_gate trigger "the line follows the removal" 0 : "$steps; rm data/state; echo done" "$steps; rm data/state; echo done"
done
exit $result
