#!/bin/sh
# Bug: `--faults server-restart` has no verdict after 5 core-minutes for 4 independent ranks and 3 steps
# known-bug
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

sed 's/^ranks = 4/ranks = 1/' replaced_state.star >control.star
control_verdict=$(get_verdict control --faults server-restart)
[ "$control_verdict" = PASSED ] || { echo "control failed: expected PASSED, got $control_verdict"; exit 2; }

CHECK_TIMEOUT_SECONDS=75
verdict=$(get_verdict replaced_state --faults server-restart --timeout 60s)
echo "4 ranks, with a timeout of 60 s on 4 cores: expected PASSED or BOUNDED, got $verdict"
[ "$verdict" = PASSED ] || [ "$verdict" = BOUNDED ]
