#!/bin/bash
# The advice must not say that no sync helps, because one fsync_dir makes the script pass.
cd "$(dirname "$0")" && work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
sed 's/# io/io/' workload.star >"$work_directory/fixed.star"
crashcut check --quiet "$work_directory/fixed.star" || exit 2
output=$(crashcut check --quiet workload.star)
[ $? = 1 ] || exit 2
grep -E 'Fix .*(Call fsync_dir on /stage|Add `io.fsync_dir)' <<<"$output"
