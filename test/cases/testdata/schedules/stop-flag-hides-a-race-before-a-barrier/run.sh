#!/bin/bash
# Bug: A lost update is `PASSED` if its test follows a barrier and a loop with a stop flag
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
check_script() { crashcut check -j 2 --quiet --skip-fix-tests "$1.star" >report.txt 2>&1; }
cat >counter.star <<'END'
ranks = 2
def setup(io):
    io.write(io.create("/counter"), 0, "0")
def increment_counter(io):
    io.write(io.open("/counter"), 0, str(int(str(io.read_file("/counter"))) + 1))
def run(io, rank):
    increment_counter(io) # RACE
    io.barrier()
    if rank == 0:
        return io.create("/stop")
    for step in range(3):
        if io.exists("/stop"): return
        io.create("/out%d" % step)
    if io.read_file("/counter") != b"2":
        fail("lost update")
END
cat >status.star <<'END'
ranks = 2
def run(io, rank):
    if rank == 0:
        io.write(io.create("/status"), 0, "ok" if io.exists("/input") else "bad")
        io.barrier()
        return io.create("/stop")
    io.create("/input")
    io.barrier()
    for step in range(3):
        if io.exists("/stop"): return
        io.create("/out%d" % step)
    if io.read_file("/status") != b"ok":
        fail("rank 0 had no input")
END
sed '/io.exists("\/stop")/d' counter.star >no_stop_flag.star
check_script no_stop_flag
[ $? = 1 ] || { echo 'SETUP: the control no_stop_flag does not have the status 1'; exit 2; }
sed 's/increment_counter(io) # RACE/[(rank == turn and increment_counter(io), io.barrier()) for turn in range(2)]/' counter.star >no_race.star
check_script no_race
[ $? = 0 ] || { echo 'SETUP: the control no_race does not have the status 0'; exit 2; }
result=0
check_script counter
status=$?
[ $status = 1 ] || { echo "BUG: counter.star has the status $status, expected 1"; result=1; }
check_script status
status=$?
[ $status = 1 ] || { echo "BUG: status.star has the status $status, expected 1"; result=1; }
exit $result
