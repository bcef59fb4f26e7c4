#!/bin/bash
# A checker must not pass without a variable that matters only if three particular sectors are lost.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
export STRICT=1
# check_program STRICT
check_program() {
	printf '#!/bin/sh\n[ "$(tr -s a-z <"$1/disk/f")" != ononon ] || [ -z "%s" ]\n' "$1" >check.sh
	rm -rf data && mkdir data && head -c 3072 /dev/zero | tr '\0' o >data/f && tr o n <data/f >new
	crashcut trace --server disk=data --sector-size 512 --checker check.sh --output job.trace -- dd if=new of=data/f bs=3072 conv=notrunc </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
check_program 1
[ $? = 1 ] || exit 2
! check_program '$STRICT'
