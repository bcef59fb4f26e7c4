#!/bin/bash
# A finding that only a narrower directory removes must not be fixed.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved") and io.exists("/disk/file"):
        io.expect("/disk/file", 0, b"new")
END
cat >check.sh <<'END'
#!/bin/sh
! grep -q saved "$2" || ! grep -qs old "$1/disk/file"
END
chmod +x check.sh
# trace_job SYNC_COMMAND DIRECTORY
trace_job() {
	mkdir -p data/logs && echo old >data/file && echo old >data/logs/log || exit 2
	crashcut trace "$flag" "disk=$2" --checker "$checker" --output job.trace -- \
		sh -c "echo new 1<>data/file; echo new 1<>data/logs/log; $1 data/file; echo saved" || exit 2
}
for flag in --server --stripefs; do
	for checker in check.star check.sh; do
		trace_job : data
		crashcut check --json job.trace >baseline.json
		trace_job : data
		crashcut check --quiet job.trace --baseline baseline.json | grep 'application, known' || exit 2 # Control.
		trace_job sync data
		crashcut check --quiet job.trace --baseline baseline.json | grep 'application, absent' || exit 2
		trace_job : data/logs
		crashcut check --quiet job.trace --baseline baseline.json | grep 'application, absent' || exit 1
	done
done
