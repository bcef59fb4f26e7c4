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
    timeout "${CHECK_TIMEOUT_SECONDS:-600}" crashcut check --quiet -j 4 "$@" "$name.star" >"$name.txt" 2>&1
    exit_status=$?
    grep -m 1 -oE '^(PASSED|BOUNDED|FAILED|ACCEPTED|UNKNOWN|ERROR)' "$name.txt" || echo "exit-status-$exit_status"
}

# Two ranks and one step show the cause: no request of one rank conflicts with the other's, so few pauses can matter.
sed 's/^ranks = 4/ranks = 2/; s/^STEP_COUNT = 3/STEP_COUNT = 1/' replaced_state.star >two_ranks.star
verdict=$(get_verdict two_ranks --faults server-restart)
restart_count=$(sed -n 's/.*executions in which a server restarts: //p' two_ranks.txt | tr -d ,)
pause_count=$(sed -n 's/.*executions in which a server restarts and a rank is paused: //p' two_ranks.txt | tr -d ,)
[ "$verdict" = PASSED ] && [ -n "$restart_count" ] || { echo "set-up failed: expected PASSED with restarts, got $verdict"; exit 2; }
echo "2 independent ranks have ${pause_count:-0} executions with a paused rank, expected at most the $restart_count without"
[ "${pause_count:-0}" -le "$restart_count" ]
