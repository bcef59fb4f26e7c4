#!/bin/bash
# Bug: `crashcut continue JOB` refuses a job whose run budget has ended in a checker program, or only after a second crash
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or the control fails.
set -u
work_directory=$(mktemp -d) || exit 2
process_ids=
trap '[ -z "$process_ids" ] || kill $process_ids 2>/dev/null; wait; rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
exit_with_summary() { echo "$2"; exit "$1"; }
for program in crashcut stripefs; do
	command -v "$program" >/dev/null || exit_with_summary 2 "SETUP: $program is not on PATH"
done
port=${FIRST_PORT:-21100}
crashcut cluster init --coordinators "127.0.0.1:$port" --output-directory credentials >/dev/null &&
	crashcut cluster issue developer --authority credentials/authority.json --output developer.json >/dev/null ||
	exit_with_summary 2 "SETUP: cannot create the credentials"
export CRASHCUT_CONFIG=$work_directory/developer.json
crashcut coordinator --credentials credentials/coordinator.json --data-directory coordinator --address "127.0.0.1:$port" 2>coordinator.log &
process_ids=$!
crashcut worker --credentials credentials/worker.json --data-directory worker --address "127.0.0.1:$((port + 1))" --slots 2 --drain-timeout 1s 2>worker.log &
process_ids="$process_ids $!"
cat >cache.star <<'SCRIPT'
def setup(io):
    io.create("/cache")

def run(io, rank):
    io.create("/marker")

def restart(io):
    io.write(io.create("/index"), 0, str(hash(io.read_file("/cache"))))
    io.write(io.open("/cache"), 0, io.pattern("cache", 8 * 4096))

def check(io):
    pass
SCRIPT
crashcut submit cache.star --quiet --run-budget 100 >report.txt 2>&1
[ $? = 3 ] || { cat report.txt; exit_with_summary 2 "SETUP: the job is not UNKNOWN with --run-budget 100"; }
job_id=$(sed -n 's/^ *crashcut continue \([0-9a-f]*\).*/\1/p' report.txt)
[ -n "$job_id" ] || { cat report.txt; exit_with_summary 2 "SETUP: the report suggests no continue command"; }
crashcut continue "$job_id" --quiet >continued.txt 2>&1
continue_status=$?
crashcut continue "$job_id" --quiet --run-budget 6400 >control.txt 2>&1 || exit_with_summary 2 "SETUP: the job does not pass with 64 times its run budget"

# With the default budgets: a checker that reads 18 unsynced sectors.
mkdir data && head -c $((18 * 4096)) /dev/zero >data/file && yes | head -c $((18 * 4096)) >content
printf '#!/bin/sh\ncksum <"$1/disk/file" >/dev/null\n' >checker.sh && chmod +x checker.sh
crashcut trace --server disk=data --checker checker.sh --output program.trace -- dd if=content of=data/file bs=72k conv=notrunc >trace.txt 2>&1 ||
	{ cat trace.txt; exit_with_summary 2 "SETUP: cannot trace dd"; }
crashcut submit program.trace --quiet >checker_report.txt 2>&1
job_id=$(sed -n 's/^ *crashcut continue \([0-9a-f]*\).*/\1/p' checker_report.txt)
checker_status=0
if [ -n "$job_id" ]; then
	crashcut continue "$job_id" --quiet --detach >>continued.txt 2>&1
	checker_status=$?
fi
[ "$continue_status$checker_status" = 00 ] || {
	cat continued.txt
	exit_with_summary 1 "BUG: the command that the report suggests exits with $continue_status for the script, and $checker_status for the checker"
}
exit_with_summary 0 "OK: continue has raised the run budget"
