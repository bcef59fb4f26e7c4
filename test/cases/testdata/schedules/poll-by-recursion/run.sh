#!/usr/bin/env bash
# A poll that retries by recursion reports its timeout as a finding. Release 71c2008 passes it.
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
        io.mkdir("/ready")
        return
    def wait_for_marker(retry_count):
        if io.exists("/ready"):
            return
        if retry_count == 0:
            fail("timeout")
        wait_for_marker(retry_count - 1)
    wait_for_marker(50)
END
run_check job.star
case $exit_status in
1 | 3) echo "BUG: a correct poll has exit status $exit_status"; exit 1 ;;
0) exit 0 ;;
*) abort_harness "crashcut check has exit status $exit_status" ;;
esac
