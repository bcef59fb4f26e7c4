#!/bin/bash
# A weakened module of a checker must not give "fixed", although the change keeps its size and lies beyond 256 KiB.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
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
trace_job first 'echo new 1<>data/restart'
trace_job second 'echo new 1<>data/restart; echo log >data/log'
# write_module TABLE_LINE_COUNT IS_STRICT
write_module() {
	{
		seq -f '# reference table, row %08.0f' "$1"
		printf 'def validate_restart(path):\n    assert open(path).read() == "new\\n" or not %d\n' "$2"
	} >library/validation.py
}
get_mark() {
	write_module "$1" 1 && check_job --json first >baseline.json
	write_module "$1" 0 && check_job --baseline baseline.json second | grep -o 'application, [a-z]*'
}
mark=$(get_mark 10000)
[ "$mark" != 'application, fixed' ] || is_fixed=1
echo "large module: $mark"
[ "$(get_mark 10)" = 'application, absent' ] || { echo "the control is not absent"; exit 2; }
[ -z "$is_fixed" ] || { echo "BUG: a weakened check marks the unchanged bug as fixed"; exit 1; }
