#!/bin/bash
# Bug: a checker gets OMP_NUM_THREADS=1 although the user has not set it, so it ignores its own default and passes a broken program
# known-bug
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
	crashcut check --parallelism 2 job.trace
}
check_program THREAD_COUNT
[ $? = 1 ] || exit 2 # Control: another name.
! check_program OMP_NUM_THREADS
