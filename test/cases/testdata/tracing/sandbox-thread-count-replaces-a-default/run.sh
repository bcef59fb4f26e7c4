#!/bin/bash
# A checker must keep its own default for OMP_NUM_THREADS if the user has not set that.
# requires: seq
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
# check_program VARIABLE_NAME
check_program() {
	cat >check.sh <<END
#!/bin/sh
grep -q saved "\$2" || exit 0
for index in \$(seq "\${$1:-2}"); do grep -qs new "\$1/disk/part\$index" || exit 1; done
END
	chmod +x check.sh && rm -rf data && mkdir data
	env -u "$1" crashcut trace --server disk=data --checker check.sh --output job.trace -- \
		sh -c 'echo new >data/part1; echo new >data/part2; sync data/part1 data; echo saved' </dev/null || exit 2
	env -u "$1" crashcut check --parallelism 2 job.trace
}
check_program THREAD_COUNT
[ $? = 1 ] || exit 2 # Control: another name.
! check_program OMP_NUM_THREADS
