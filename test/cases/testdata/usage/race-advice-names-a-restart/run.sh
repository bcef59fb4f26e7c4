#!/bin/sh
# Bug: A race that needs no crash gets the advice to change the restart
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
    timeout "${CHECK_TIMEOUT_SECONDS:-30}" crashcut check --quiet -j 4 "$@" "$name.star" >"$name.txt" 2>&1
    exit_status=$?
    grep -m 1 -oE '^(PASSED|BOUNDED|FAILED|ACCEPTED|UNKNOWN|ERROR)' "$name.txt" || echo "exit-status-$exit_status"
}

[ "$(get_verdict removed_or_renamed --skip-fix-tests)" = FAILED ] && ! grep -q 'Fix.*restart' removed_or_renamed.txt ||
    { echo "control failed: expected FAILED without advice on a restart"; exit 2; }

[ "$(get_verdict removed_or_renamed)" = FAILED ] || { echo "set-up failed: removed_or_renamed is not FAILED"; exit 2; }
advice_count=$(grep -c 'Fix.*restart' removed_or_renamed.txt)
echo "findings whose advice names a restart: expected 0, got $advice_count"
[ "$advice_count" = 0 ]
