#!/usr/bin/env bash
# 8 ranks each append one line under a mkdir lock.
# The job is UNKNOWN after about 40 s. Release 71c2008 passes it.
# known-bug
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
ranks = 8
def setup(io):
    io.mkdir("/d")
    io.mkdir("/m")
    put(io, "/log", "")
def run(io, rank):
    while io.attempt(io.mkdir, "/lock") != None:
        pass
    f = io.open("/log")
    io.write(f, io.size("/log"), "r%d\n" % rank)
    io.fsync(f)
    io.rmdir("/lock")
    io.mark("m%d" % rank)
def check(io):
    for r in range(ranks):
        if io.reached("m%d" % r) and "r%d\n" % r not in str(io.read_file("/log")):
            fail("lost")
END
run_check job.star
case $exit_status in
3) echo "BUG: a correct workload is UNKNOWN"; exit 1 ;;
0) exit 0 ;;
*) abort_harness "crashcut check has exit status $exit_status" ;;
esac
