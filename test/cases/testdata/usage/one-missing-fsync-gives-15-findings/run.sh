#!/bin/bash
# known-bug
set -u
inputs=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT

exit_on_harness_failure() {
	echo "HARNESS FAILURE: $1"
	exit 2
}

# Usage: count_findings SCRIPT
count_findings() {
	timeout 120 crashcut check -q "$1" 2>/dev/null | grep -c '^  [0-9a-f]\{12\} \['
}

sed 's/upload_file(io, path, data, False)/upload_file(io, path, data, True)/' "$inputs/backup.star" >"$work/fixed.star"
timeout 120 crashcut check -q "$work/fixed.star" >/dev/null 2>&1 || exit_on_harness_failure "the script with the fsync does not pass"
sed 's/(rank, digest\[:1\], digest\[1:\])/(rank, int(digest[:1], 16), digest[1:])/' "$inputs/backup.star" >"$work/decimal.star"
decimal_count=$(count_findings "$work/decimal.star")
hexadecimal_count=$(count_findings "$inputs/backup.star")
echo "findings with decimal directory names: $decimal_count; with hexadecimal names: $hexadecimal_count"
[ "$hexadecimal_count" -gt 0 ] || exit_on_harness_failure "the faulty script has no finding"
if [ "$hexadecimal_count" -gt 3 ]; then
	echo "BUG: one missing fsync is reported as $hexadecimal_count findings"
	exit 1
fi
echo "OK: one missing fsync gives at most three findings"
