#!/bin/bash
# A docstring in `check` changes the ID of a finding without a call at fault.
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp -r "$(dirname "$0")"/. "$work_directory" && cd "$work_directory" || exit 2
unset CRASHCUT_CONFIG
crashcut check -q --json before/s.star >baseline.json; [ $? = 1 ] || exit 2
crashcut check -q --json after/s.star --baseline baseline.json >report.json; [ $? = 1 ] || exit 2
grep -qE '"changes":\{"[0-9a-f]{12}":"known"\}' report.json || { echo "BUG: a docstring has changed the ID"; exit 1; }
