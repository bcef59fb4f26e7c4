#!/bin/bash
# Bug: `import` silently turns a sync with an incomplete range, or a misspelled field, into a full sync
# An imported sync whose range or concurrent_count is incomplete or misspelled must be refused, not treated as a full sync.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
# check_events SYNC_FIELDS: returns 3 if import refuses the events.
check_events() {
	cat >events.jsonl <<END
{"format": "crashcut-trace", "version": 1, "servers": [{"name": "disk"}]}
{"process": "disk", "setup": true, "op": "create", "path": "/f"}
{"process": "disk", "op": "write", "path": "/f", "offset": 0, "data": "bmV3"}
{"process": "disk", "op": "fdatasync", "path": "/f", $1}
{"process": "disk", "op": "mark", "label": "saved"}
END
	rm -f job.trace
	timeout 300 crashcut import events.jsonl --checker "$input_directory/check.sh" --output job.trace >check.log 2>&1 || return 3
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
}
for fields in '"offset": 8192, "length": 3' '"concurrent_count": 1'; do
	check_events "$fields"
	[ $? = 1 ] || finish_test 2 "CONTROL: $fields does not fail"
done
passed_count=0
for fields in '"offset": 8192' '"offset": 8192, "length": 0' '"offset": 8192, "size": 3' '"concurrentCount": 1'; do
	check_events "$fields" && echo "$fields: $(head -1 check.log)" && passed_count=$((passed_count + 1))
done
[ $passed_count = 0 ] && finish_test 0 "OK: no incomplete sync passes"
finish_test 1 "BUG: $passed_count of 4 syncs that do not cover the write pass"
