#!/bin/bash
# Bug: Two ranks that create one file and write the same three stripes are `BOUNDED`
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
cat >one_stripe.star <<'SCRIPT'
ranks = 2
def run(io, rank):
    f = io.create("/f")
    io.write(f, 0, io.pattern("x", 65536)); io.fsync(f)
SCRIPT
cat >poll_of_three_stripes.star <<'SCRIPT'
ranks = 2
def setup(io):
    f = io.create("/f"); io.write(f, 0, io.pattern("a", 196608)); io.fsync(f)
def run(io, rank):
    f = io.open("/f")
    if rank == 0:
        io.write(f, 0, io.pattern("b", 196608)); io.fsync(f)
    else:
        while io.read(f, 0, 196608) != io.pattern("b", 196608):
            pass
SCRIPT
cat >three_stripes.star <<'SCRIPT'
ranks = 2
def run(io, rank):
    f = io.create("/f")
    io.write(f, 0, io.pattern("x", 196608)); io.fsync(f)
SCRIPT
cat >poll_of_five_stripes.star <<'SCRIPT'
ranks = 2
def setup(io):
    f = io.create("/f"); io.write(f, 0, io.pattern("a", 327680)); io.fsync(f)
def run(io, rank):
    f = io.open("/f")
    if rank == 0:
        io.write(f, 0, io.pattern("b", 327680)); io.fsync(f)
    else:
        while io.read(f, 0, 327680) != io.pattern("b", 327680):
            pass
SCRIPT
for name in one_stripe poll_of_three_stripes; do
	[ "$(get_verdict "$name")" = PASSED ] || { cat "$name.txt"; echo "SETUP: $name.star is not PASSED"; exit 2; }
done
status=0
for name in three_stripes poll_of_five_stripes; do
	verdict=$(get_verdict "$name")
	[ -n "$verdict" ] || { cat "$name.txt"; echo "SETUP: $name.star has no verdict"; exit 2; }
	[ "$verdict" = PASSED ] || { echo "BUG: $name.star is $verdict, expected PASSED"; status=1; }
done
[ "$status" = 1 ] || echo "OK: each script is PASSED"
exit "$status"
