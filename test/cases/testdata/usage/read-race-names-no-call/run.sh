#!/bin/sh
# Bug: An error of `io.read_file` or `io.size` in a race names no racing call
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

sed 's/io.read_file(/io.open(/' removed_file.star >control.star
[ "$(get_verdict control)" = FAILED ] && grep -q 'races with unlink' control.txt || { echo "control failed: io.open does not name the unlink"; exit 2; }

sed 's/io.read_file(/io.size(/' removed_file.star >removed_size.star
missing_count=0
for script_name in removed_file removed_size; do
    [ "$(get_verdict $script_name)" = FAILED ] || { echo "set-up failed: $script_name is not FAILED"; exit 2; }
    grep -q 'unlink.* /run/latest' $script_name.txt || missing_count=$((missing_count + 1))
done
echo "$missing_count of 2 reports do not name the racing unlink; expected 0"
[ "$missing_count" = 0 ]
