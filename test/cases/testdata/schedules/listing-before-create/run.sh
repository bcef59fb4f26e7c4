#!/usr/bin/env bash
# 12 ranks each look for their own name in a listing before they create it.
# The job must not be UNKNOWN.
set -u
abort_harness() { echo "HARNESS FAILURE: $1"; exit 2; }
work_directory=$(mktemp -d) || abort_harness "mktemp failed"
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || abort_harness "cannot enter $work_directory"

# run_check ARGUMENT... prints the start of the report and sets exit_status.
run_check() {
	timeout 300 crashcut check -j 2 --quiet --skip-fix-tests "$@" >report.txt 2>&1
	exit_status=$?
	grep -v '^target: ' report.txt | head -n 3 | cut -c 1-200
}

cat >job.star <<'END'
def put(io, path, data):
    f = io.create(path)
    io.write(f, 0, data)
    io.fsync(f)
    io.close(f)
ranks = 12
def setup(io):
    io.mkdir("/d")
    io.mkdir("/m")
    put(io, "/log", "")
def run(io, rank):
    if "p%d" % rank in io.list_dir("/d"):
        io.unlink("/d/p%d" % rank)
    put(io, "/d/p%d" % rank, "data")
    io.barrier()
    if rank == 0:
        io.fsync_dir("/d")
        io.mark("saved")
def check(io):
    if io.reached("saved"):
        for r in range(ranks):
            io.expect("/d/p%d" % r, 0, "data")
END
run_check job.star
case $exit_status in
3) echo "BUG: a correct workload is UNKNOWN"; exit 1 ;;
0) exit 0 ;;
*) abort_harness "crashcut check has exit status $exit_status" ;;
esac
