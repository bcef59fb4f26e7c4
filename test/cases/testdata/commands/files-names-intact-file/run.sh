#!/bin/bash
# requires: python3
cd "$(dirname "$0")" || exit 2
exit_status=0
for pair in checksum_last:/data index_last:/records; do
	report=$(timeout 300 crashcut check --quiet --json "${pair%:*}.star")
	[ $? = 1 ] || { echo "harness failure: ${pair%:*} has no finding"; exit 2; }
	files=$(python3 -c 'import json, sys; print(*{path for f in json.load(sys.stdin)["findings"] for path in f["files"]})' <<<"$report")
	echo "${pair%:*}: expected ${pair#*:}, got $files"
	[[ " $files " == *" ${pair#*:} "* ]] || exit_status=1
done
[ $exit_status = 0 ] && echo "right: Files has the damaged file" || echo "bug shows: Files lacks the damaged file"
exit $exit_status
