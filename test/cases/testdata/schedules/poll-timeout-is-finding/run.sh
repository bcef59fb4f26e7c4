#!/usr/bin/env bash
# The timeout of a correct poll with 100 attempts is a finding if an execution for the layer of the file system reaches it.
# docs/schedules.md says that it is none, whatever the limit.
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
def run(io, rank):
    if rank == 1:
        for index in range(10):
            file = io.create("/part%d" % index)
            io.write(file, 0, "data")
            io.fsync(file)
        io.mkdir("/ready")
        return
    for attempt in range(100):
        if io.exists("/ready"):
            return
    fail("timeout")
END
sed 's/range(100)/range(1000)/' job.star >control.star
run_check control.star
[ "$exit_status" = 0 ] || abort_harness "the control has exit status $exit_status, expected 0"
run_check job.star
case $exit_status in
1 | 3) echo "BUG: a correct poll has exit status $exit_status"; exit 1 ;;
0) exit 0 ;;
*) abort_harness "crashcut check has exit status $exit_status" ;;
esac
