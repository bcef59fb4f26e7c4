#!/bin/sh
# Bug: A check of the last row of a 3 KB text file is slow, and reports its own finding as unconfirmed
# Exits with 1 while the bug shows, with 0 if crashcut is right, and with 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd) || exit 2
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp "$input_directory"/*.star "$work_directory" && cd "$work_directory" || exit 2
command -v crashcut >/dev/null || { echo "set-up failed: crashcut is not on PATH"; exit 2; }

# Checks NAME.star with the remaining arguments as flags, writes the output to NAME.txt, and prints the verdict or the exit status.
get_verdict() {
    name=$1
    shift
    timeout "${CHECK_TIMEOUT_SECONDS:-600}" crashcut check --quiet -j 4 "$@" "$name.star" >"$name.txt" 2>&1
    exit_status=$?
    grep -m 1 -oE '^(PASSED|BOUNDED|FAILED|ACCEPTED|UNKNOWN|ERROR)' "$name.txt" || echo "exit-status-$exit_status"
}

sed 's/^ROW_COUNT = 300/ROW_COUNT = 150/' last_row.star >control.star
[ "$(get_verdict control --skip-fix-tests)" = FAILED ] && ! grep -q Unexplorable control.txt ||
    { echo "control failed: expected FAILED without unexplorable states"; exit 2; }

verdict=$(get_verdict last_row --skip-fix-tests)
[ "$verdict" = FAILED ] || { echo "set-up failed: expected FAILED, got $verdict"; exit 2; }
limit_count=$(grep -c Unexplorable last_row.txt)
echo "300 rows: $verdict with $limit_count limits; expected FAILED with 0"
[ "$limit_count" = 0 ]
