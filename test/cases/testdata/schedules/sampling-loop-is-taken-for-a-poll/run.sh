#!/bin/bash
# Bug: A missing barrier is `PASSED` if the rank samples a size in a `while len(...)` loop, or until it is stable
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
check_script() { crashcut check -j 2 --quiet --skip-fix-tests "$1.star" >report.txt 2>&1; }
cat >samples.star <<'END'
ranks = 2
def setup(io):
    io.create("/data")
def run(io, rank):
    if rank == 0:
        file = io.open("/data")
        io.write(file, 0, "a")
        io.write(file, 1, "b")
    # BARRIER
    if rank == 0:
        return
    sizes = []
    while len(sizes) < 2:
        sizes.append(io.size("/data"))
    if sizes[-1] != 2:
        fail("the data is incomplete")
END
cat >stable.star <<'END'
ranks = 2
def setup(io):
    io.create("/data")
def run(io, rank):
    if rank == 0:
        file = io.open("/data")
        io.write(file, 0, "a")
        io.write(file, 1, "b")
    # BARRIER
    if rank == 0:
        return
    previous = -1
    while True:
        size = io.size("/data")
        if size == previous:
            break
        previous = size
    if size != 2:
        fail("the size is stable, but the data is incomplete")
END
cat >torn.star <<'END'
ranks = 2
def setup(io):
    io.write(io.create("/data"), 0, "xx")
def run(io, rank):
    if rank == 0:
        file = io.open("/data")
        io.write(file, 0, "a")
        io.write(file, 1, "b")
    # BARRIER
    if rank == 0:
        return
    previous = None
    while True:
        data = io.read_file("/data")
        if data == previous:
            break
        previous = data
    if data not in [b"xx", b"ab"]:
        fail("two reads agree, but the data is torn")
END
sed 's/while len(sizes) < 2/for _ in range(2)/' samples.star >for_loop.star
check_script for_loop
[ $? = 1 ] || { echo 'SETUP: the control for_loop does not have the status 1'; exit 2; }
sed 's/# BARRIER/io.barrier()/' stable.star >barrier.star
check_script barrier
[ $? = 0 ] || { echo 'SETUP: the control barrier does not have the status 0'; exit 2; }
result=0
check_script samples
status=$?
[ $status = 1 ] || { echo "BUG: samples.star has the status $status, expected 1"; result=1; }
check_script stable
status=$?
[ $status = 1 ] || { echo "BUG: stable.star has the status $status, expected 1"; result=1; }
check_script torn
status=$?
[ $status = 1 ] || { echo "BUG: torn.star has the status $status, expected 1"; result=1; }
exit $result
