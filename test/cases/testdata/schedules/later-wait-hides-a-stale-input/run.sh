#!/bin/bash
# Bug: A race before a timeout is `PASSED` if the rank later waits for the same file
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
check_script() { crashcut check -j 2 --quiet --skip-fix-tests "$1.star" >report.txt 2>&1; }
cat >unbounded.star <<'END'
ranks = 2
def wait_for_file(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/stop")]
    has_input = io.exists("/input")
    if not wait_for_file(io, "/stop") and not has_input:
        fail("no input")
    while not io.exists("/stop"): pass # LATER
END
cat >bounded.star <<'END'
ranks = 2
def wait_for_file(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/stop")]
    has_input = io.exists("/input")
    if not wait_for_file(io, "/stop") and not has_input:
        fail("no input")
    if not wait_for_file(io, "/stop"): fail("timeout") # LATER
END
sed '/LATER/d' unbounded.star >no_later_wait.star
check_script no_later_wait
[ $? = 1 ] || { echo 'SETUP: the control no_later_wait does not have the status 1'; exit 2; }
sed 's/has_input = .*/has_input = True/' unbounded.star >no_race.star
check_script no_race
[ $? = 0 ] || { echo 'SETUP: the control no_race does not have the status 0'; exit 2; }
result=0
check_script unbounded
status=$?
[ $status = 1 ] || { echo "BUG: unbounded.star has the status $status, expected 1"; result=1; }
check_script bounded
status=$?
[ $status = 1 ] || { echo "BUG: bounded.star has the status $status, expected 1"; result=1; }
exit $result
