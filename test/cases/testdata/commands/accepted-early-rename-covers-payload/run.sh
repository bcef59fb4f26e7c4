#!/bin/bash
# The bug: An accepted late timestamp after a rename accepts the whole payload after that rename (status 0, `known`).
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp -r "$(dirname "$0")"/. "$work_directory" && cd "$work_directory" || exit 2
unset CRASHCUT_CONFIG
crashcut check -q --json accepted/s.star >baseline.json; [ $? = 1 ] || exit 2
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" accepted/s.star >risks.txt || exit 2
crashcut check -q regression/s.star >/dev/null; [ $? = 1 ] || exit 2
crashcut check -q regression/s.star --accepted-risks risks.txt --baseline baseline.json
case $? in 0) echo "BUG: the entry for the late timestamp accepts a late payload"; exit 1;; 1) exit 0;; *) exit 2;; esac
