#!/bin/bash
# One more syncfs of another server revokes an accepted risk. Status 1: the bug shows.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
printf 'def check(io):\n    if io.reached("saved"):\n        io.expect("/disk/logs/status", 0, "new")\n' >check.star
# trace_job SYNC_COUNT. All syncs are on another server, and precede the accepted write.
trace_job() {
	rm -rf data other && mkdir -p data/logs other && echo old >data/logs/status || exit 2
	crashcut trace --server disk=data --server other=other --checker check.star --output job.trace -- \
		sh -c "for step in \$(seq $1); do echo x >other/step\$step; $2 other; done; echo new 1<>data/logs/status; echo saved" >/dev/null 2>&1 || exit 2
}
check_acceptance() {
	trace_job 2 "$1"
	"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" job.trace >risks || exit 2
	[ -s risks ] || exit 2
	trace_job 3 "$1"
	crashcut check --quiet --accepted-risks risks job.trace
}
check_acceptance sync >/dev/null || exit 2 # Control, with fsync.
check_acceptance 'sync -f' || { echo "BUG: a syncfs of another server revokes the entry"; exit 1; }
