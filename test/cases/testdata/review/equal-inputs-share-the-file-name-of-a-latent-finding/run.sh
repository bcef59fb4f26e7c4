#!/bin/bash
# Bug: The latent finding of one input names the file of an equal input, and which one differs between runs
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or the control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
exit_with_summary() { echo "$2"; exit "$1"; }
for program in crashcut stripefs timeout; do
	command -v "$program" >/dev/null || exit_with_summary 2 "SETUP: $program is not on PATH"
done
cp "$case_directory/workload.star" first.star && cp first.star second.star || exit_with_summary 2 "SETUP: the script cannot be copied"
# list_named_scripts prints the scripts that the report of the job $1 names, after a check of the other arguments.
list_named_scripts() {
	timeout 300 crashcut check -j 2 --quiet --json "${@:2}" 2>/dev/null | grep "^{\"name\":\"$1\"" | grep -o '"latent_findings":.*' |
		grep -oE '"(message|source)":"(first|second)\.star' | cut -d '"' -f 4 | sort -u | xargs
}
for name in first second; do
	named=$(list_named_scripts $name $name.star)
	[ "$named" = $name.star ] || exit_with_summary 2 "SETUP: alone, the latent finding of $name names '$named', expected $name.star"
done
for _ in 1 2 3; do
	for name in first second; do
		named=$(list_named_scripts $name first.star second.star)
		[ "$named" = $name.star ] || exit_with_summary 1 "BUG: the latent finding of $name names '$named', expected $name.star"
	done
done
exit_with_summary 0 "OK: each latent finding names its own script"
