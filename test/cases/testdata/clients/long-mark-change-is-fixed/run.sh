#!/bin/bash
# A reworded or removed success message must not give "fixed", although it lies beyond byte 80 of its write. Status 1: the bug shows.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
grep -q 'checkpoint saved' "$2" || exit 0
[ "$(cat "$1/disk/state")" = new ]
END
chmod +x check.sh
trace_job() {
	rm -rf data "$1" && mkdir data "$1" && echo old >data/state || exit 2
	crashcut trace --server disk=data --checker check.sh --output "$1/job.trace" -- sh -c "$2" >/dev/null 2>&1 || exit 2
}
# get_mark PREFIX NEW_MESSAGE. Neither program syncs data/state.
get_mark() {
	trace_job first "echo new 1<>data/state; printf '$1checkpoint saved\n'"
	trace_job second "echo x >data/log; echo new 1<>data/state; printf '$1$2\n'"
	crashcut check --quiet --json first >baseline.json
	crashcut check --quiet --baseline baseline.json second | grep -o 'application, [a-z]*'
}
[ "$(get_mark 'INFO: ' 'checkpoint written')" = 'application, absent' ] || exit 2 # Control.
long_line=$(get_mark '2027-01-09 06:00:00,123 INFO lakemoor.ocean.restart_writer [rank 0 of 1] step 100: ' 'checkpoint written')
summary=$(get_mark 'steps computed: 100\nmean temperature: 287.1\nmean salinity: 34.7\nwall time: 12 seconds\n' '')
echo "reworded end of a long line: $long_line; deleted last line of a summary: $summary"
case "$long_line$summary" in *fixed*) echo "BUG: an unchanged bug is fixed"; exit 1 ;; esac
