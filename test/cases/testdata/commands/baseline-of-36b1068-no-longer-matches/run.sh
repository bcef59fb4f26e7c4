#!/bin/bash
# The bug: Baselines, witnesses and acceptance files of 36b1068 no longer match a second write to a file.
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp -r "$(dirname "$0")"/. "$work_directory" && cd "$work_directory" || exit 2
unset CRASHCUT_CONFIG
# baseline.json and risks.txt are the output of 36b1068 for save.star.
crashcut check -q save.star --baseline baseline.json --accepted-risks risks.txt >report.txt 2>&1; [ $? = 1 ] || exit 2
grep -E 'note|^  [0-9a-f]{12}' report.txt
grep -q 'application, known' report.txt && grep -q 'is an ID' report.txt && exit 0
echo "BUG: an unchanged bug is new, or its ID has no replacement"; exit 1
