#!/bin/bash
# Bug: A correct poll whose message computes with its counter is `BOUNDED`
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or a control fails.
set -u
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
for program in crashcut stripefs; do
	command -v "$program" >/dev/null || { echo "SETUP: $program is not on PATH"; exit 2; }
done
# get_verdict prints the verdict of $1.star, and keeps the report in $1.txt.
get_verdict() {
	crashcut check "$1.star" -j 2 --quiet --skip-fix-tests >"$1.txt" 2>&1
	grep -Eo -m 1 '^(PASSED|FAILED|BOUNDED|UNKNOWN)' "$1.txt"
}
cat >plain_message.star <<'SCRIPT'
ranks = 2
def run(io, rank):
    if rank == 0: io.create("/r"); return
    stats = {"name": "x"}
    n = 0
    while not io.exists("/r"):
        n += 1
        print("attempt %d" % n)
SCRIPT
cat >dict_in_message.star <<'SCRIPT'
ranks = 2
def run(io, rank):
    if rank == 0: io.create("/r"); return
    stats = {"name": "x"}
    n = 0
    while not io.exists("/r"):
        n += 1
        print("%s: attempt %d" % (stats["name"], n))
SCRIPT
cat >spinner.star <<'SCRIPT'
ranks = 2
def run(io, rank):
    if rank == 0: io.create("/r"); return
    n = 0
    while not io.exists("/r"):
        n += 1
        print("|/-x"[n % 4])
SCRIPT
for name in plain_message; do
	[ "$(get_verdict "$name")" = PASSED ] || { cat "$name.txt"; echo "SETUP: $name.star is not PASSED"; exit 2; }
done
status=0
for name in dict_in_message spinner; do
	verdict=$(get_verdict "$name")
	[ -n "$verdict" ] || { cat "$name.txt"; echo "SETUP: $name.star has no verdict"; exit 2; }
	[ "$verdict" = PASSED ] || { echo "BUG: $name.star is $verdict, expected PASSED"; status=1; }
done
[ "$status" = 1 ] || echo "OK: each script is PASSED"
exit "$status"
