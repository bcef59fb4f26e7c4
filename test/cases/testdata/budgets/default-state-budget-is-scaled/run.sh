#!/bin/bash
# Bug: the manual gives 2,000,000 as the default `--state-budget`, but that falls with the size of the trace
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or the control fails.
set -u
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
exit_with_summary() { echo "$2"; exit "$1"; }
for program in crashcut stripefs; do
	command -v "$program" >/dev/null || exit_with_summary 2 "SETUP: $program is not on PATH"
done
# write_script writes $1.star, whose setup rewrites the file $2 times. Its run has 32,768 states, whatever $2 is.
write_script() {
	cat >"$1.star" <<SCRIPT
def setup(io):
    file = io.create("/field")
    for step in range($2):
        io.write(file, 0, io.pattern(str(step), 15 * 4096))

def run(io, rank):
    io.write(io.open("/field"), 0, io.pattern("new", 15 * 4096))
SCRIPT
}
write_script rewrites 1400
crashcut check rewrites.star -j 3 --quiet --engine explicit >report.txt 2>&1
grep 'state budget' report.txt || exit_with_summary 1 "BUG: the manual says that the default state budget is scaled, but 32,768 states are within it"
grep -q 'The default state budget falls with the size of the trace' "${SOURCE_DIRECTORY:?}/docs/verdicts.md" ||
	exit_with_summary 1 "BUG: 32,768 states exceed the default state budget, and the manual does not say that it is scaled"
exit_with_summary 0 "OK: the default state budget is scaled, as the manual says"
