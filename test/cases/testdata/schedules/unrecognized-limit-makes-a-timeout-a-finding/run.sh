#!/bin/bash
# Bug: A correct poll by recursion on a slice of its delays is `FAILED`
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
cat >variable_size.star <<'SCRIPT'
ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    left = 3
    while left > 0:
        left -= 1
        if io.size("/f") == 2: return
    fail("timeout")
SCRIPT
cat >variable_markers.star <<'SCRIPT'
ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/a"); io.create("/b"); return
    left = 3
    while left > 0:
        left -= 1
        if io.exists("/a") and io.exists("/b"): return
    fail("timeout")
SCRIPT
cat >one_write.star <<'SCRIPT'
ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"ab"); return
    delays = [1,2,4]
    while io.size("/f") < 2:
        if not delays: raise_timeout("timeout")
        delays.pop(0)
SCRIPT
cat >list_of_delays.star <<'SCRIPT'
ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    delays = [1,2,4]
    while io.size("/f") < 2:
        if not delays: raise_timeout("timeout")
        delays.pop(0)
SCRIPT
cat >dict_size.star <<'SCRIPT'
ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    state = {"left": 3}
    while state["left"] > 0:
        state["left"] -= 1
        if io.size("/f") == 2: return
    raise_timeout("timeout")
SCRIPT
cat >dict_markers.star <<'SCRIPT'
ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/a"); io.create("/b"); return
    state = {"left": 3}
    while state["left"] > 0:
        state["left"] -= 1
        if io.exists("/a") and io.exists("/b"): return
    raise_timeout("timeout")
SCRIPT
cat >list_of_results.star <<'SCRIPT'
ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    sizes = []
    while len(sizes) < 3:
        sizes.append(io.size("/f"))
        if sizes[-1] == 2: return
    raise_timeout("timeout")
SCRIPT
cat >increment_in_else.star <<'SCRIPT'
ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    n, done = 0, False
    while not done and n < 3:
        if io.size("/f") == 2: done = True
        else: n += 1
    if not done: raise_timeout("timeout")
SCRIPT
cat >capped_backoff.star <<'SCRIPT'
ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    waited, delay = 0, 1
    while waited < 5:
        if io.size("/f") == 2: return
        waited += delay
        if delay < 4: delay *= 2
    raise_timeout("timeout")
SCRIPT
cat >tuple_backoff.star <<'SCRIPT'
ranks = 2
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    waited, delay = 0, 1
    while waited < 5:
        if io.size("/f") == 2: return
        waited, delay = waited + delay, delay * 2
    raise_timeout("timeout")
SCRIPT
cat >length_of_delays.star <<'SCRIPT'
ranks = 2
DELAYS = [1,2,4]
def setup(io): io.create("/f")
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    n = 0
    waited = 0
    while n < len(DELAYS):
        if io.size("/f") == 2: return
        waited += DELAYS[n]
        n += 1
    raise_timeout("timeout")
SCRIPT
cat >recursion_on_a_slice.star <<'SCRIPT'
ranks = 2
def setup(io): io.create("/f")
def wait(io, delays):
    if io.size("/f") == 2: return
    if not delays: raise_timeout("timeout")
    wait(io, delays[1:])
def run(io, rank):
    if rank == 0:
        f = io.open("/f"); io.write(f,0,"a"); io.write(f,1,"b"); return
    wait(io, [1,2])
SCRIPT
for name in variable_size variable_markers one_write; do
	[ "$(get_verdict "$name")" = PASSED ] || { cat "$name.txt"; echo "SETUP: $name.star is not PASSED"; exit 2; }
done
status=0
for name in list_of_delays dict_size dict_markers list_of_results increment_in_else capped_backoff tuple_backoff length_of_delays recursion_on_a_slice; do
	verdict=$(get_verdict "$name")
	[ -n "$verdict" ] || { cat "$name.txt"; echo "SETUP: $name.star has no verdict"; exit 2; }
	[ "$verdict" = PASSED ] || { echo "BUG: $name.star is $verdict, expected PASSED"; status=1; }
done
[ "$status" = 1 ] || echo "OK: each script is PASSED"
exit "$status"
