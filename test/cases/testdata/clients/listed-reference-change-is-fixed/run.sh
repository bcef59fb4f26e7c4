#!/bin/bash
# A change to reference data that a checker only lists must not give "fixed". Status 1: the bug shows.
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
	trace_job first 'echo new >data/state; echo saved'
	trace_job second 'echo x >data/log; echo new >data/state; echo saved'
	crashcut check --quiet --sandbox-read reference --json first >baseline.json
	$2
	crashcut check --quiet --sandbox-read reference --baseline baseline.json second | grep -o 'application, [a-z]*' | sort -u
}
[ "$(get_mark 'cmp -s "$actual" "$expected"' 'rm reference/state')" = 'application, absent' ] || exit 2 # Control.
case "$(get_mark true 'rm reference/state')" in *fixed*) echo "BUG: an unchanged bug is fixed"; exit 1 ;; esac
