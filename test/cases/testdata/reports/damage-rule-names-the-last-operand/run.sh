#!/bin/bash
# Bug: the rule `may be damaged` names the file of the last operand of `or`, which no state lacks
# known-bug
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
sed s/EARLY/False/ "$SOURCE_DIRECTORY/test/cases/testdata/reports/accepted-risk-covers-a-skipped-repair/one_condition.star" >job.star || exit 2
crashcut check -q --skip-fix-tests job.star --witness-directory witnesses >/dev/null 2>&1
crashcut accept witnesses/*.witness --reason accepted >risks.txt || exit 2
cat risks.txt
grep -q 'file /log may be damaged' risks.txt && ! grep -q 'file /model may be damaged' risks.txt
