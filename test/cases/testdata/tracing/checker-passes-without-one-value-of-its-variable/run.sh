#!/bin/bash
# A checker that is strict only for one value of a variable of the user must not pass a broken program without it.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
export CHECK_LEVEL=strict
# check_program LEVEL
check_program() {
	printf '#!/bin/sh\n[ "%s" != strict ] || test -s "$1/disk/f"\n' "$1" >check.sh
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker check.sh --output job.trace -- sh -c 'printf new >data/t; mv data/t data/f' </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
check_program strict
[ $? = 1 ] || exit 2
! check_program '$CHECK_LEVEL'
