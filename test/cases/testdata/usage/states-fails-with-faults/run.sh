#!/bin/sh
# Bug: `crashcut states --faults` always ends with an internal error
# Exits with 1 while the bug shows, with 0 if crashcut is right, and with 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd) || exit 2
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp "$input_directory"/*.star "$work_directory" && cd "$work_directory" || exit 2
command -v crashcut >/dev/null || { echo "set-up failed: crashcut is not on PATH"; exit 2; }

timeout 300 crashcut states -j 4 --verdict passed --limit 1 ignored_fsync.star >control.txt 2>&1 || { echo "control failed: $(tail -n 1 control.txt)"; exit 2; }

timeout 300 crashcut states -j 4 --faults io-error --verdict failed --limit 1 ignored_fsync.star >states.txt 2>errors.txt
exit_status=$?
echo "states --faults: expected exit status 0, got $exit_status; $(grep '^crashcut:' errors.txt)"
[ "$exit_status" = 0 ]
