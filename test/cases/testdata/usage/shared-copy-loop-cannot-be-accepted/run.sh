#!/bin/sh
# Bug: A missing sync in a loop that `run` and `restart` share cannot be accepted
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

# Prints the verdict of NAME.star with the rules that accept prints for its findings.
get_verdict_with_rules() {
    [ "$(get_verdict "$1" --witness-directory "$1")" = FAILED ] || { echo not-FAILED-without-rules; return; }
    for witness in "$1"/*.witness; do
        timeout 300 crashcut accept "$witness" --expiry 2099-12-31 --reason 'Known.' 2>/dev/null
    done >"$1.risks"
    get_verdict "$1" --accepted-risks "$1.risks"
}

sed 's/^CHUNK_COUNT = 2/CHUNK_COUNT = 1/' resumed_copy.star >control.star
control_verdict=$(get_verdict_with_rules control)
[ "$control_verdict" = ACCEPTED ] || { echo "control failed: expected ACCEPTED, got $control_verdict"; exit 2; }

verdict=$(get_verdict_with_rules resumed_copy)
echo "2 chunks, with the $(wc -l <resumed_copy.risks) rules from accept: expected ACCEPTED, got $verdict"
[ "$verdict" = ACCEPTED ]
