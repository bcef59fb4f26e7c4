#!/bin/bash
# A checker must not pass a broken program without a variable that it assigns from itself or in a comment, or that
# only tightens the test of a damaged file.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
export REQUIRED_FILES=f STRICT=1
# check_program LINE...
check_program() {
	printf '%s\n' '#!/bin/sh' "$@" >check.sh
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker check.sh --output job.trace -- sh -c 'printf new >data/t; mv data/t data/f' </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
loop='for name in $REQUIRED_FILES; do test -s "$1/disk/$name" || exit 1; done'
check_program REQUIRED_FILES=f "$loop"
[ $? = 1 ] || exit 2
result=0
check_program 'REQUIRED_FILES=${REQUIRED_FILES:-}' "$loop" && result=1
check_program '# Usage: REQUIRED_FILES="a b" check.sh IMAGE' "$loop" && result=1
check_program 'content=$(cat "$1/disk/f") || exit 1' '[ -z "$STRICT" ] || [ -n "$content" ]' && result=1
exit $result
