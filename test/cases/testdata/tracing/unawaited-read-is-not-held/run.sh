#!/bin/bash
# A missing wait for a read must be found in a pool, between other reads, with a random file name, for lseek, fstat and mmap,
# and beside a thread that polls more often than in the first run.
# The bug shows if any scenario passes.
# requires: python3
case_directory=$(dirname "$(realpath "$0")")
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
printf '#!/bin/sh\n! grep -q saved "$2" || [ "$(cat "$1/disk/backup")" = old ]\n' >check.sh
# check_program SCENARIO
check_program() {
	rm -rf data && mkdir data && printf HEADold >data/f && : >data/backup || exit 2
	[ "$1" != link ] || ln data/f data/link
	crashcut trace --server disk=data --checker check.sh --output job.trace -- python3 "$case_directory/backup.py" "$1" "$(readlink /proc/self/ns/net)" </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
check_program plain
[ $? = 1 ] || exit 2
result=0
for scenario in ${SCENARIOS:-pool middle random lseek fstat mmap poll}; do
	check_program $scenario
	case $? in 0) result=1; echo "BUG: $scenario passes" ;; 1) ;; *) exit 2 ;; esac
done
exit $result
