#!/bin/bash
# Bug: A race of one rank is `PASSED` if another rank tests its result beside the result of a wait
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
check_script() { crashcut check -j 2 --quiet --skip-fix-tests "$1.star" >report.txt 2>&1; }
cat >status.star <<'END'
ranks = 3
def wait_for_file(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/stop")]
    if rank == 1:
        file = io.create("/status.tmp")
        io.write(file, 0, "ok" if io.exists("/input") else "bad")
        io.close(file)
        return io.rename("/status.tmp", "/status")
    while not io.exists("/status"):
        pass
    status = io.read_file("/status")
    if not wait_for_file(io, "/stop") and status != b"ok":
        fail("rank 1 had no input")
END
sed 's|not wait_for_file(io, "/stop") and ||' status.star >no_wait.star
check_script no_wait
[ $? = 1 ] || { echo 'SETUP: the control no_wait does not have the status 1'; exit 2; }
sed 's|io.exists("/input")|True|' status.star >no_race.star
check_script no_race
[ $? = 0 ] || { echo 'SETUP: the control no_race does not have the status 0'; exit 2; }
result=0
check_script status
status=$?
[ $status = 1 ] || { echo "BUG: status.star has the status $status, expected 1"; result=1; }
exit $result
