#!/bin/bash
# A missing wait for a read must be found in a pool, between other reads, with a random file name, and for lseek.
# The bug shows if any scenario passes.
# requires: python3
# known-bug
case_directory=$(dirname "$(realpath "$0")")
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
printf '#!/bin/sh\n! grep -q saved "$2" || [ "$(cat "$1/disk/backup")" = old ]\n' >check.sh
# check_program SCENARIO
check_program() {
	rm -rf data && mkdir data && printf HEADold >data/f && : >data/backup
	crashcut trace --server disk=data --checker check.sh --output job.trace -- python3 "$case_directory/backup.py" "$1" </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
check_program plain
[ $? = 1 ] || exit 2
result=0
for scenario in pool middle random lseek; do
	check_program $scenario
	case $? in 0) result=1; echo "BUG: $scenario passes" ;; 1) ;; *) exit 2 ;; esac
done
exit $result
