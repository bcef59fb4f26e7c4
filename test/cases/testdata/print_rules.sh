#!/bin/bash
# Usage: print_rules.sh INPUT [FLAG...]
# Prints the rules that accept all findings of a job. Exits with 2 unless the job fails without them and is accepted with them.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
run_check() { timeout 300 crashcut check --quiet --parallelism 2 --skip-fix-tests "$@" >/dev/null; }
run_check --witness-directory "$work_directory" "$@"
[ $? = 1 ] || exit 2
for witness in "$work_directory"/*.witness; do
	crashcut accept "$witness" || exit 2
done >"$work_directory/risks"
cat "$work_directory/risks" && cat "$work_directory/risks" >&2
run_check --accepted-risks "$work_directory/risks" "$@" || exit 2
