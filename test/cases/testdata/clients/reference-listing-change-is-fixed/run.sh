#!/bin/bash
# A change to reference data that a checker only lists or stats must not give "fixed". Status 1: the bug shows.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
trace_job() {
	rm -rf data "$1" && mkdir data "$1" && echo grid >data/grid || exit 2
	crashcut trace --server disk=data --checker check.sh --output "$1/job.trace" -- sh -c "$2" >/dev/null 2>&1 || exit 2
}
# get_mark COMPARISON REFERENCE_CHANGE. Neither program syncs data/state.
get_mark() {
	cat >check.sh <<END
#!/bin/bash
grep -q saved "\$2" || exit 0
for expected in $work_directory/reference/*; do
	actual=\$1/disk/\${expected##*/}
	[ -e "\$actual" ] && $1 || exit 1
done
END
	chmod +x check.sh
	rm -rf reference && mkdir reference && echo grid >reference/grid && echo new >reference/state
	trace_job first 'echo new >data/state; sync data; echo saved'
	trace_job second 'echo x >data/log; echo new >data/state; sync data; echo saved'
	crashcut check --quiet --sandbox-read reference --json first >baseline.json
	$2
	crashcut check --quiet --sandbox-read reference --baseline baseline.json second | grep -o 'application, [a-z]*'
}
[ "$(get_mark 'cmp -s "$actual" "$expected"' 'rm reference/state')" = 'application, absent' ] || exit 2 # Control.
size_comparison='[ $(stat -c %s "$actual") -ge $(stat -c %s "$expected") ]'
after_removal=$(get_mark "$size_comparison" 'rm reference/state')
after_truncation=$(get_mark "$size_comparison" 'truncate -s 0 reference/state')
echo "removed reference: $after_removal; truncated reference: $after_truncation"
case "$after_removal$after_truncation" in *fixed*) echo "BUG: an unchanged bug is fixed"; exit 1 ;; esac
