#!/bin/bash
# A program that reports success after 100 polls, whether or not its job has saved, must fail.
checker=$(realpath "$(dirname "$0")/../check.sh") && work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
# check_program POLL_COUNT
check_program() {
	rm -rf data flag && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker "$checker" --rerun-timeout 1h --output job.trace -- bash -c '
		(printf new 1<>data/f; sync data/f; : >flag) &
		for ((index = 0; index < $0; index++)); do sleep 0.05; [ -e flag ] && break; done
		echo saved' "$1" </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
check_program 1
[ $? = 1 ] || exit 2
check_program 100
[ $? = 1 ]
