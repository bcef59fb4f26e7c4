#!/bin/bash
# A checker that takes its list of files from a variable of the user must not pass a broken program without it.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
export REQUIRED_FILES=f
# check_program LIST
check_program() {
	printf '#!/bin/sh\nfor name in %s; do test -s "$1/disk/$name" || exit 1; done\n' "$1" >check.sh
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker check.sh --output job.trace -- sh -c 'printf new >data/t; mv data/t data/f' </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
check_program f
[ $? = 1 ] || exit 2
! check_program '$REQUIRED_FILES'
