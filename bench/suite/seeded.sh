#!/usr/bin/env bash
# Runs the quick suite on each target until its first finding. Prints the name, the exit status, the seconds and the causes.
# Usage: seeded.sh BIN_DIRECTORY TARGET...
set -uo pipefail
crashcut=$1/crashcut
shift
for target in "$@"; do
	SECONDS=0
	output=$("$crashcut" check --suite quick --target "$target" --fail-fast --timeout 30m --quiet 2>&1)
	printf '%s\t%d\t%d\t' "${target##*/}" $? "$SECONDS"
	sed -nE 's/^  [0-9a-f]{12} (\[.*)/\1/p; /--fail-fast/d; s/^ +Reason +//p' <<<"$output" | paste -sd ';'
done
