#!/bin/bash
# A checker that calls sqlite3 with a file: URI or :memory: must give a verdict.
# requires: sqlite3
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
# check_with_arguments SQLITE_ARGUMENTS
check_with_arguments() {
	printf '#!/bin/sh\n[ "$(sqlite3 %s "select count(*) from t")" = 1 ]\n' "$1" >check.sh && chmod +x check.sh
	rm -rf data && mkdir data && sqlite3 data/db 'create table t(a); insert into t values(1)'
	crashcut trace --server disk=data --checker check.sh --output job.trace -- \
		sh -c 'cat data/db >data/copy; sync data/copy; mv data/copy data/db' >/dev/null 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
	crashcut check --quiet --parallelism 2 job.trace >report.txt 2>&1
	check_status=$?
	echo "sqlite3 $1: status $check_status $(grep -o 'it needs.*directory' report.txt)"
	return $check_status
}
check_with_arguments '"$1/disk/db"' || finish_test 2 "CONTROL failed"
exit_status=0
check_with_arguments '"file:$1/disk/db?mode=ro"' || exit_status=1
check_with_arguments ":memory: \"attach '\$1/disk/db' as image\"" || exit_status=1
exit $exit_status
