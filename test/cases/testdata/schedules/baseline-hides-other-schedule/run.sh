#!/usr/bin/env bash
# A new race loses /d/part.2 in another schedule. Files omits it, and a baseline without that loss marks the finding as known.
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
ranks = 2
def setup(io):
    io.mkdir("/d")
def run(io, rank):
    if rank == 1:
        for name in ["/a", "/b", "/c", "/e"]:
            io.mkdir(name)
        return
    late = not io.exists("/a") and io.exists("/c") and not io.exists("/e")
    for i in range(3):
        f = io.create("/d/part.%d" % i)
        io.write(f, 0, "data")
        if i == 2 and not late:
            io.fsync(f)
    io.fsync_dir("/d")
    io.mark("saved")
def check(io):
    if io.reached("saved"):
        for i in range(3):
            io.expect("/d/part.%d" % i, 0, "data")
END
mkdir earlier
sed 's/not late/True/' job.star >earlier/job.star
timeout 300 crashcut check -j 2 --quiet --skip-fix-tests --json earlier/job.star >baseline.json
[ $? = 1 ] || abort_harness "the baseline is not FAILED"
run_check job.star --baseline baseline.json
[ "$exit_status" = 1 ] || abort_harness "the control has exit status $exit_status, expected 1"
grep -q 'application, new' report.txt || { echo "BUG: the loss of /d/part.2 is not marked as new"; exit 1; }
