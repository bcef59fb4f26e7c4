#!/bin/sh
# Bug: The rules that accept a race also accept the race on a path that they do not name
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

[ "$(get_verdict scratch_only --witness-directory witnesses)" = FAILED ] || { echo "set-up failed: scratch_only is not FAILED"; exit 2; }
for witness in witnesses/*.witness; do
    timeout 300 crashcut accept "$witness" --expiry 2099-12-31 --reason 'Only scratch data.' 2>/dev/null
done >risks.txt
[ "$(get_verdict scratch_only --accepted-risks risks.txt)" = ACCEPTED ] || { echo "set-up failed: the rules do not accept scratch_only"; exit 2; }

sed 's|^DIRECTORIES = .*|DIRECTORIES = ["/results"]|' scratch_only.star >control.star
control_verdict=$(get_verdict control --accepted-risks risks.txt)
[ "$control_verdict" = FAILED ] || { echo "control failed: expected FAILED, got $control_verdict"; exit 2; }

sed 's|^DIRECTORIES = .*|DIRECTORIES = ["/scratch", "/results"]|' scratch_only.star >both_directories.star
verdict=$(get_verdict both_directories --accepted-risks risks.txt)
echo "race on /results with rules for /scratch only: expected FAILED, got $verdict"
[ "$verdict" = FAILED ]
