#!/usr/bin/env bash
# After a bounded poll for an optional file that no rank creates, the error of an unrelated race is no finding.
# Release 71c2008 reports it.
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
    if rank == 0:
        for attempt in range(3):
            if io.exists("/optional"):
                break
        if io.exists("/status") and io.exists("/started") and not io.exists("/finished"):
            io.read_file("/status")
    else:
        io.close(io.create("/status"))
        io.mkdir("/started")
        io.mkdir("/finished")
        io.unlink("/status")
END
sed 's/range(3)/range(0)/' job.star >control.star
run_check control.star
[ "$exit_status" = 1 ] || abort_harness "the control has exit status $exit_status, expected 1"
run_check job.star
case $exit_status in
0) echo "BUG: the job passes, although read_file can fail after the unlink"; exit 1 ;;
1 | 3) exit 0 ;;
*) abort_harness "crashcut check has exit status $exit_status" ;;
esac
