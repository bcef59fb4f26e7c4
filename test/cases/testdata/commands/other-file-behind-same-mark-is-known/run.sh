#!/bin/bash
# An early mark that now loses another file is `known`.
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp -r "$(dirname "$0")"/. "$work_directory" && cd "$work_directory" || exit 2
unset CRASHCUT_CONFIG
crashcut check -q --json before/s.star >baseline.json; [ $? = 1 ] || exit 2
grep -q '"files":\["/preview"\]' baseline.json || exit 2
crashcut check -q after/s.star --baseline baseline.json >report.txt; [ $? = 1 ] || exit 2
grep -E '^  [0-9a-f]{12}|Files' report.txt
grep -q 'application, new' report.txt && exit 0
echo "BUG: the loss of another file is known"; exit 1
