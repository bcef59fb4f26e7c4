#!/bin/sh
# Bug: A deadlock of some schedules is refused as an invalid script if the first execution has it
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

sed 's/^    while io.attempt(io.mkdir, path) != None:$/    for attempt in range(100):\n        if io.attempt(io.mkdir, path) == None:/
     s/^        pass$/            return\n    fail("timeout after 100 attempts to create " + path)/' lock_order.star >control.star
control_verdict=$(get_verdict control)
[ "$control_verdict" = FAILED ] || { echo "control failed: expected FAILED, got $control_verdict"; exit 2; }

CHECK_TIMEOUT_SECONDS=80
verdict=$(get_verdict lock_order)
echo "unlimited wait: expected FAILED, got $verdict"
[ "$verdict" = FAILED ]
