#!/bin/bash
# The entry for a finding of a program with concurrent writers must apply to each trace, whatever their schedule.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    for name in io.list_dir("/disk"):
        if name.startswith("out"):
            io.expect("/disk/" + name, 0, b"x")
END
# trace_job SYNC_COMMAND NUMBER... starts the writers in the given order, and writer 1 also writes a log.
trace_job() {
	rm -rf data && mkdir data || exit 2
	local script='for n; do (echo x >tmp$n; '$1' tmp$n; mv tmp$n out$n; [ $n = 1 ] && echo x >log) & done; wait'
	crashcut trace "$flag" disk=data --checker check.star --output job.trace -- sh -c "cd data; $script" job "${@:2}" || exit 2
}
for flag in --server --stripefs; do
	trace_job : 1 2 3
	"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" job.trace >risks || exit 2
	[ -s risks ] || exit 2
	trace_job : 3 2 1
	crashcut check --quiet --accepted-risks risks job.trace || exit 1
	trace_job : 1 2 3 4
	crashcut check --quiet --accepted-risks risks job.trace >/dev/null
	[ $? = 1 ] || exit 1 # Another file needs a new entry.
done
