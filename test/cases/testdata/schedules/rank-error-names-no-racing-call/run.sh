#!/bin/bash
# Bug: The finding of a failed `read_file` does not name the racing call
# Exits with 1 while the bug shows, 0 if the product is right, and 2 if the set-up or the control fails.
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp "$case_directory"/*.star "$work_directory" && cd "$work_directory" || exit 2

for name in control bug; do
    timeout 300 crashcut check -q -j 4 --skip-fix-tests "$name.star" >"$name.log" 2>&1
    cat "$name.log" >&2
done
if ! grep -q '^FAILED' bug.log || ! grep -q 'control.star:10' control.log; then
    echo "SETUP: bug.star is not FAILED, or the finding of the control does not name the unlink of line 10"
    exit 2
fi
if ! grep -q 'bug.star:10' bug.log; then
    echo "BUG: the finding of bug.star does not name the racing unlink of line 10"
    exit 1
fi
echo "OK: both findings name the racing unlink"
