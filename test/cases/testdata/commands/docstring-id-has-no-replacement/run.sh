#!/bin/bash
# The bug: A script whose docstring names a numbered file gets a new ID, and no replacement is printed.
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp -r "$(dirname "$0")"/. "$work_directory" && cd "$work_directory" || exit 2
unset CRASHCUT_CONFIG
# risks.txt has the ID that 0f8e7ff gives save.star.
crashcut check -q save.star --accepted-risks risks.txt >report.txt 2>&1; status=$?
grep -E 'note|^[A-Z]' report.txt
[ $status = 0 ] && exit 0
[ $status = 1 ] || exit 2
grep -q "$(cut -d' ' -f1 risks.txt) is an ID" report.txt && exit 0
echo "BUG: the ID has changed, and no replacement is printed"; exit 1
