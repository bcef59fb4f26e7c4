#!/bin/sh
# Bug: No finding of `--faults` can be accepted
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

# Prints the rules for all witnesses in the directory $1.
print_rules() {
    for witness in "$1"/*.witness; do
        timeout 300 crashcut accept "$witness" --expiry 2099-12-31 --reason 'Known.' 2>/dev/null
    done
}

grep -v io.attempt ignored_fsync.star >control.star
[ "$(get_verdict control --witness-directory control)" = FAILED ] && [ -n "$(print_rules control)" ] || { echo "control failed: accept prints no rule"; exit 2; }

[ "$(get_verdict ignored_fsync --faults io-error --witness-directory witnesses)" = FAILED ] || { echo "set-up failed: ignored_fsync is not FAILED"; exit 2; }
rule_count=$(print_rules witnesses | wc -l)
echo "rules for the fault finding: $rule_count"
[ "$rule_count" -gt 0 ] || exit 1
print_rules witnesses | tee risks.txt
[ "$(get_verdict ignored_fsync --faults io-error --accepted-risks risks.txt)" = ACCEPTED ] || { cat ignored_fsync.txt; exit 1; }

# One line ignores the errors of two files, so both have one finding.
cat >two_files.star <<'END'
NAMES = ["events", "audit"]
def setup(io):
    for name in NAMES:
        io.close(io.create("/%s.log" % name))
def run(io, rank):
    for name in NAMES:
        file = io.open("/%s.log" % name)
        io.write(file, 0, "event")
        io.attempt(io.fsync, file)
        io.mark(name)
def check(io):
    for name in NAMES:
        if io.reached(name):
            io.expect("/%s.log" % name, 0, "event")
END
[ "$(get_verdict two_files --faults io-error --accepted-risks risks.txt --witness-directory both)" = FAILED ] &&
    grep 'Not accepted.*fsync /audit.log does not fail' two_files.txt || { echo "the rule covers another file"; exit 1; }
print_rules both >risks.txt
[ "$(get_verdict two_files --faults io-error --accepted-risks risks.txt)" = ACCEPTED ] || { cat two_files.txt; exit 1; }
