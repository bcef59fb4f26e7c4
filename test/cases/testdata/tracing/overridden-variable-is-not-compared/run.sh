#!/bin/bash
# A checker that reads one file per thread must not pass a broken program because the sandbox sets OMP_NUM_THREADS=1.
# requires: seq
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
# check_program VARIABLE_NAME
check_program() {
	cat >check.sh <<END
#!/bin/sh
grep -q saved "\$2" || exit 0
for index in \$(seq "\${$1:-1}"); do grep -qs new "\$1/disk/part\$index" || exit 1; done
END
	chmod +x check.sh && rm -rf data && mkdir data
	env "$1=2" crashcut trace --server disk=data --checker check.sh --output job.trace -- \
		sh -c 'echo new >data/part1; echo new >data/part2; sync data/part1 data; echo saved' </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
check_program THREAD_COUNT && exit 2 # Control: another name gives no verdict.
! check_program OMP_NUM_THREADS
