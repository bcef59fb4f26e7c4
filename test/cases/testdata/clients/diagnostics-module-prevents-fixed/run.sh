#!/bin/bash
# A real fix must be fixed although the checker imports a module only when it finds damage.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir library
cat >check.py <<END
#!/usr/bin/env python3
import sys
sys.path.insert(0, "$work_directory/library")
import validation
if "saved" in open(sys.argv[2]).read():
    validation.validate_restart(sys.argv[1] + "/disk/restart")
END
chmod +x check.py
trace_job() {
	rm -rf data && mkdir data "$1" && echo old >data/restart || exit 2
	crashcut trace --server disk=data --checker check.py --output "$1/job.trace" -- bash -c "$2; echo saved" >/dev/null 2>&1 || exit 2
}
check_job() { timeout 300 crashcut check --quiet --parallelism 2 --sandbox-read library "$@"; }
trace_job broken 'echo new 1<>data/restart'
trace_job synced 'echo new 1<>data/restart; sync data/restart'
mkdir library/validation library/diagnostics
echo 'def describe_damage(path): return path + " is damaged"' >library/diagnostics/__init__.py
get_mark() {
	cat >library/validation/__init__.py <<END
$1
def validate_restart(path):
    if open(path).read() != "new\n":
        import diagnostics
        raise SystemExit(diagnostics.describe_damage(path))
END
	check_job --json broken >baseline.json
	check_job --baseline baseline.json synced | grep -o 'application, [a-z]*'
}
[ "$(get_mark 'import diagnostics')" = 'application, absent' ] || exit 2 # Control.
[ "$(get_mark '')" = 'application, absent' ] || { echo "BUG: a real fix with an unchanged checker is not absent"; exit 1; }
