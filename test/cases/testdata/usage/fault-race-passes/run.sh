#!/bin/sh
# Bug: With `--faults`, a race in an error handler is PASSED, and the report states no bound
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

sed 's/^    error = io.attempt(write_shard, io, rank)$/    error = "no space left on device" if rank == 1 else io.attempt(write_shard, io, rank)/' \
    late_error_report.star >control.star
control_verdict=$(get_verdict control)
[ "$control_verdict" = FAILED ] || { echo "control failed: expected FAILED, got $control_verdict"; exit 2; }

verdict=$(get_verdict late_error_report --faults io-error --require-complete)
echo "race after an I/O error: expected FAILED or BOUNDED, got $verdict"
[ "$verdict" = FAILED ] || [ "$verdict" = BOUNDED ]
