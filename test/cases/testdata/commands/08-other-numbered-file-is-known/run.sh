#!/bin/bash
# A missing fsync of /so4 must be new, although the baseline has one of /so2.
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
# Usage: get_marks FIRST_NAME SECOND_NAME. The baseline lacks the first file's sync, and the later run only the second's.
get_marks() {
	mkdir -p earlier later
	sed "s/so2/$1/g; s/so4/$2/g; s/) # first/, False)/" "$input_directory/job.star" >earlier/job.star
	sed "s/so2/$1/g; s/so4/$2/g; s/) # second/, False)/" "$input_directory/job.star" >later/job.star
	crashcut check --quiet --json earlier/job.star >baseline.json
	crashcut check --quiet --json later/job.star --baseline baseline.json | grep -o '"changes":{[^}]*}'
}
get_marks ocean land | grep '"new"' || exit 2 # Control.
marks=$(get_marks so2 so4) || exit 2
grep '"new"' <<<"$marks"
