#!/bin/bash
# Bug: the rules that `accept` prints for a script do not accept the output of `record` for that script
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
script=$SOURCE_DIRECTORY/examples/restarts/samod-19.fail.star
crashcut record "$script" --output-directory . >/dev/null 2>&1 || exit 2
crashcut check -q --skip-fix-tests --json "$script" --witness-directory witnesses >baseline.jsonl 2>/dev/null
for witness in witnesses/*; do crashcut accept "$witness" --reason accepted; done >risks.txt
crashcut check -q --skip-fix-tests "$script" --accepted-risks risks.txt >/dev/null 2>&1; report_status control "the script" $? 0
crashcut check -q --skip-fix-tests samod-19.fail.trace --accepted-risks risks.txt 2>&1 | grep 'Not accepted'
report_status trigger "its trace, --accepted-risks" "${PIPESTATUS[0]}" 0
crashcut check -q --skip-fix-tests samod-19.fail.trace --baseline baseline.jsonl --fail-on new >/dev/null 2>&1
report_status trigger "its trace, --fail-on new" $? 0
exit $result
