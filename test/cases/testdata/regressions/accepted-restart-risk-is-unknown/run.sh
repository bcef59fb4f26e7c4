#!/bin/bash
# Bug: A job whose only finding is an accepted risk is `UNKNOWN` (status 3) past the budget of its pairs of crashes; 76ef93c gives `ACCEPTED` in the same time
# Exit status: 1 while the bug shows, 0 if the job is accepted, 2 if the set-up or the control fails.
set -u
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
exit_with_summary() { echo "$2"; exit "$1"; }
for program in crashcut stripefs; do
	command -v "$program" >/dev/null || exit_with_summary 2 "SETUP: $program is not on PATH"
done
cat >risks.txt <<'RULES'
restart: file /r*/data may be damaged 2099-01-01 test
restart: write /r*/data before unlink /r*/journal 2099-01-01 test
restart begins after write-back 2099-01-01 test
RULES
# check_script checks a script of $1 ranks, and returns the exit status of crashcut.
check_script() {
	cat >journal.star <<SCRIPT
ranks = $1
DATA_SIZE = 1000000

def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)

def setup(io):
    for rank in range(ranks):
        io.mkdir("/r%d" % rank)
        write_file(io, "/r%d/data" % rank, io.pattern("0", DATA_SIZE))

def run(io, rank):
    directory = "/r%d" % rank
    for step in range(1, 4):
        write_file(io, directory + "/tmp", io.pattern(str(step), DATA_SIZE))
        io.rename(directory + "/tmp", directory + "/journal")
        io.fsync_dir(directory)
        file = io.open(directory + "/data")
        io.write(file, 0, io.pattern(str(step), DATA_SIZE))
        io.fsync(file)
        io.unlink(directory + "/journal")
        io.fsync_dir(directory)

def restart(io, rank):
    directory = "/r%d" % rank
    if io.exists(directory + "/journal"):
        io.write(io.open(directory + "/data"), 0, io.read_file(directory + "/journal"))  # The accepted risk: no fsync.
        io.unlink(directory + "/journal")

def check_rank(io, rank):
    if not any([io.holds("/r%d/data" % rank, 0, io.pattern(str(step), DATA_SIZE)) for step in range(4)]):
        fail("the data is torn")

def check(io):
    io.for_each(range(ranks), check_rank)
SCRIPT
	crashcut check -j "${PARALLELISM:-4}" --quiet --skip-fix-tests --accepted-risks risks.txt journal.star >report.txt 2>&1
}
check_script 2 || { cat report.txt; exit_with_summary 2 "SETUP: the control with 2 ranks is not accepted"; }
check_script 30
case $? in
0) exit_with_summary 0 "OK: the job with 30 ranks is accepted" ;;
3) grep -E '^UNKNOWN|Unexplorable' report.txt; exit_with_summary 1 "BUG: the job with 30 ranks is UNKNOWN, expected ACCEPTED" ;;
*) cat report.txt; exit_with_summary 2 "SETUP: the job with 30 ranks is neither ACCEPTED nor UNKNOWN" ;;
esac
