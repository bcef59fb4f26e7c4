#!/bin/sh
# Bug: The message of a failed check is stored in the ledger at any length
# requires: python3
# exclusive
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or the control fails.
case_directory=$(cd "$(dirname "$0")" && pwd)
WORK_DIRECTORY=$(mktemp -d) || exit 2
trap 'chmod -R u+rwx "$WORK_DIRECTORY"; rm -rf "$WORK_DIRECTORY"' EXIT
mkdir "$WORK_DIRECTORY/tmp"
unset CRASHCUT_CONFIG
export WORK_DIRECTORY TMPDIR="$WORK_DIRECTORY/tmp" NO_COLOR=1 PYTHONDONTWRITEBYTECODE=1
timeout --kill-after 5 170 python3 "$case_directory/scenario.py"
exit_status=$?
[ "$exit_status" -le 2 ] || { echo "SET-UP FAILED: scenario.py exited with $exit_status"; exit_status=2; }
exit "$exit_status"
