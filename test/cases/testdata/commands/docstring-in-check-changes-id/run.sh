#!/bin/bash
# A docstring in `check` changes the ID of a finding without a call at fault.
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp -r "$(dirname "$0")"/. "$work_directory" && cd "$work_directory" || exit 2
unset CRASHCUT_CONFIG
list_risks() { grep -oE '\{"id":"[0-9a-f]{12}"' "$1" | cut -d'"' -f4 | sed 's/$/ 2999-12-31 Accepted./'; }
crashcut check -q --json before/s.star >baseline.json; [ $? = 1 ] || exit 2
list_risks baseline.json >risks.txt
crashcut check -q before/s.star --accepted-risks risks.txt >/dev/null || exit 2
crashcut check -q after/s.star --accepted-risks risks.txt --baseline baseline.json
case $? in 0) exit 0;; 1) echo "BUG: a docstring has changed the ID"; exit 1;; *) exit 2;; esac
