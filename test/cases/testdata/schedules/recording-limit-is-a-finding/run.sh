#!/bin/bash
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or the control fails.
set -u
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
exit_with_summary() { echo "$2"; exit "$1"; }
for program in crashcut stripefs; do
	command -v "$program" >/dev/null || exit_with_summary 2 "SETUP: $program is not on PATH"
done
# write_script writes $1.star, whose rank 1 makes $2 calls of io.pattern if it runs before rank 0. No schedule has a failure.
write_script() {
	cat >"$1.star" <<SCRIPT
ranks = 2

def run(io, rank):
    if rank == 0:
        io.create("/table")
    elif not io.exists("/table"):
        rows = [io.pattern("row", 1) for _ in range($2)]

def check(io):
    pass
SCRIPT
}
write_script control 1000
write_script limit 260000
crashcut check control.star -j 2 --quiet >control.txt 2>&1 || exit_with_summary 2 "SETUP: control.star does not pass"
# The seed decides whether the first execution has the long branch. If it has, the script is refused with status 2.
for seed in 0 1 2 3; do
	crashcut check limit.star -j 2 --quiet --skip-fix-tests --seed "$seed" >report.txt 2>&1
	case $? in
	0 | 2 | 3) ;;
	1) cat report.txt; exit_with_summary 1 "BUG: a limit of the recording is a finding of the application" ;;
	*) cat report.txt; exit_with_summary 2 "SETUP: unexpected exit status with --seed $seed" ;;
	esac
done
exit_with_summary 0 "OK: the limit gives no finding"
