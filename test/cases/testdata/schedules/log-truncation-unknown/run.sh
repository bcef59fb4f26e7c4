#!/usr/bin/env bash
# restart replays a log of two sectors in one stripe, syncs the result, and truncates the log.
# It relies on the guarantee OrdersTruncate. The control keeps the log.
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
ranks = 1
def setup(io):
    io.mkdir("/d")
    io.mkdir("/m")
    put(io, "/log", "")
def run(io, rank):
    f = io.open("/log")
    for s in range(40):
        b = "%d" % (1000 + s)
        io.write(f, io.size("/log"), "%s %d\n" % (b, io.crc32(b)))
        if s % 4 == 3:
            io.fsync(f)
    io.mark("saved")
def check(io):
    if io.reached("saved"):
        io.expect("/d/state", 0, "1039")
def restart(io):
    last = None
    for l in str(io.read_file("/log")).split("\n"):
        p = l.split(" ")
        if len(p) != 2 or str(io.crc32(p[0])) != p[1]:
            break
        last = p[0]
    if last:
        put(io, "/d/t", last)
        io.rename("/d/t", "/d/state")
        io.fsync_dir("/d")
        put(io, "/log", "")
END
sed '$d' job.star >control.star
run_check control.star --sector-size 512
[ "$exit_status" = 0 ] || abort_harness "the control has exit status $exit_status, expected 0"
run_check job.star --sector-size 512
case $exit_status in
3) echo "BUG: a workload that is correct on stripefs is UNKNOWN"; exit 1 ;;
0) exit 0 ;;
*) abort_harness "crashcut check has exit status $exit_status" ;;
esac
