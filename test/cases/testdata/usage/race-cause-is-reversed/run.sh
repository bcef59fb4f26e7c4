#!/bin/sh
# Bug: The `Cause` of a race can state the failing order as the required one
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

sed 's/^        io.close(io.create/        io.barrier()\n&/' missing_barrier.star >control.star
control_verdict=$(get_verdict control)
[ "$control_verdict" = PASSED ] || { echo "control failed: expected PASSED, got $control_verdict"; exit 2; }

reversed_count=0
for seed in 0 1 2 3; do
    [ "$(get_verdict missing_barrier --seed $seed)" = FAILED ] || { echo "set-up failed: seed $seed is not FAILED"; exit 2; }
    grep -qE '^ +first +create /step' missing_barrier.txt && reversed_count=$((reversed_count + 1))
done
echo "$reversed_count of 4 seeds require the create before the mkdir; expected 0"
[ "$reversed_count" = 0 ]
