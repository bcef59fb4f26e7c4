#!/bin/bash
# An accepted risk must apply to the next trace of the same program, whose log has a time stamp in its name and varies in length.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved"):
        for name in io.list_dir("/.final/disk"):
            io.expect("/disk/" + name, 0, io.read_file("/.final/disk/" + name))
END
# trace_job NAME LINE_COUNT
trace_job() {
	rm -rf data && mkdir data || exit 2
	timeout 300 crashcut trace --server disk=data --checker check.star --output job.trace -- \
		bash -c "for line in \$(seq $2); do echo \$line >>data/$1; done; sync data; echo saved" >/dev/null 2>&1 || exit 2
}
check_job() {
	timeout 300 crashcut check --quiet --parallelism 2 --accepted-risks risks job.trace 2>/dev/null | grep -E '^[A-Z]+ |Not accepted'
	return "${PIPESTATUS[0]}"
}
trace_job log.20270108 3
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" job.trace >risks || exit 2
trace_job log.20270108 4
check_job || exit 2 # Control: the same name.
trace_job log.20270109 4
check_job || { echo "BUG: the accepted risk does not apply on the next night"; exit 1; }
