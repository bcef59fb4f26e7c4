#!/bin/bash
# requires: python3
cd "$(dirname "$0")" || exit 2
baseline_path=$(mktemp)
trap 'rm -f "$baseline_path"' EXIT
timeout 300 crashcut check --quiet --json before >"$baseline_path"
[ $? = 1 ] || { echo "harness failure: the baseline has no finding"; exit 2; }
marks=$(timeout 300 crashcut check --quiet --json --baseline "$baseline_path" after |
	python3 -c 'import json, sys; print(*[r["name"] + ":" + ",".join(sorted(set(r.get("changes", {}).values()))) for r in map(json.loads, sys.stdin)])')
[ "$marks" = "save:known" ] && { echo "right: $marks"; exit 0; }
echo "bug shows: expected save:known, got $marks"
exit 1
