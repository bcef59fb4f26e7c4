#!/bin/sh
# Bug: `io.for_each` refuses a lambda or a nested function, which the manual does not say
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

sed 's/lambda io, rank: check_part(io, rank, DATA)/check_part/' lambda_check.star >control.star
control_verdict=$(get_verdict control)
[ "$control_verdict" = PASSED ] || { echo "control failed: expected PASSED, got $control_verdict"; exit 2; }
[ -f "$SOURCE_DIRECTORY/docs/workloads.md" ] || { echo "set-up failed: SOURCE_DIRECTORY has no docs/workloads.md"; exit 2; }

verdict=$(get_verdict lambda_check)
mention_count=$(grep -cE 'for_each.*top-level|top-level.*for_each' "$SOURCE_DIRECTORY/docs/workloads.md")
echo "lambda in io.for_each: $verdict; lines of the manual that state the rule: $mention_count"
[ "$verdict" = PASSED ] || [ "$mention_count" -gt 0 ]
