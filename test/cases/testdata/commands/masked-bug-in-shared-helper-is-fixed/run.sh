#!/bin/bash
# The bug: A masked bug whose write shares a helper with a known one is dropped, and marked `fixed` (status 0).
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp -r "$(dirname "$0")"/. "$work_directory" && cd "$work_directory" || exit 2
unset CRASHCUT_CONFIG
list_ids() { grep -oE '\{"id":"[0-9a-f]{12}"' "$1" | cut -d'"' -f4; }
crashcut check -q --json before/s.star >baseline.json; [ $? = 1 ] || exit 2
[ "$(list_ids baseline.json | wc -l)" = 2 ] || exit 2
crashcut check -q --json control.star >control.json
[ "$(list_ids control.json | wc -l)" = 2 ] || exit 2
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" preview_only/s.star >risks.txt || exit 2
crashcut check -q after/s.star --baseline baseline.json --accepted-risks risks.txt >report.txt; status=$?
grep -E '^[A-Z]|^  [0-9a-f]{12}' report.txt
grep -q 'application, fixed' report.txt && { echo "BUG: the untouched bug of /state is fixed; status $status"; exit 1; }
case $status in 0) echo "BUG: the bug of /state is not reported"; exit 1;; 1) exit 0;; *) exit 2;; esac
