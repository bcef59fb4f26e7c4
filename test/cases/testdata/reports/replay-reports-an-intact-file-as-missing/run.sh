#!/bin/bash
# Bug: `replay` reports an intact file as missing
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
fail_setup() { echo "SET-UP FAILURE: $*"; exit 2; }
report_bug() { echo "BUG: $*"; exit 1; }
report_success() { echo "OK: $*"; exit 0; }
work_directory=$(mktemp -d) && cd "$work_directory" || fail_setup "mktemp failed"
trap 'rm -rf "$work_directory"' EXIT
unset CRASHCUT_CONFIG
command -v crashcut >/dev/null && command -v stripefs >/dev/null || fail_setup "crashcut or stripefs is not on PATH"
# run_crashcut ARGUMENT... writes the standard output to output.txt, and sets exit_status.
run_crashcut() {
	timeout 300 crashcut "$@" >output.txt 2>>stderr.log
	exit_status=$?
}
# require_status EXPECTED_STATUS DESCRIPTION ARGUMENT... is run_crashcut, but ends the script on another exit status.
require_status() {
	run_crashcut "${@:3}"
	[ "$exit_status" = "$1" ] || fail_setup "$2: exit status $exit_status, expected $1"
}

cp "$input_directory/replace_via_rename.star" .
grep -v 'io.rename' replace_via_rename.star >control.star

# replay_lost_create NAME replays the finding of NAME.star that loses the create of /file.tmp, and sets missing_files.
replay_lost_create() {
	require_status 1 "$1.star" check -q --contract strict --witness-directory witnesses "$1.star"
	local finding_id
	finding_id=$(awk '/^  [0-9a-f]+ \[/ { id = $1 } /^ +lost +create \/file.tmp / { print id; exit }' output.txt)
	[ -n "$finding_id" ] || fail_setup "$1.star: no finding loses the create of /file.tmp"
	require_status 1 "the replay of $1.star" replay "witnesses/$1.$finding_id.witness" --output-directory "$1.image"
	[ -n "$(find "$1.image/recovered" -path '*/directories/*' -name file)" ] && grep -rqx old "$1.image/recovered" ||
		fail_setup "$1.star: the recovered image lacks the entry or the content of /file"
	missing_files=$(awk '$1 == "File" { path = $2 } /^ +Recovered +no such file/ { print path }' output.txt | sort -u | xargs)
}

replay_lost_create control
[ "$missing_files" = /file.tmp ] || fail_setup "the control reports '$missing_files' as missing, expected /file.tmp"
replay_lost_create replace_via_rename
grep -E '^ +Damage ' output.txt
[[ " $missing_files " == *" /file "* ]] && report_bug "replay reports /file as missing, but the recovered image has it with the content old"
[ "$missing_files" = /file.tmp ] || fail_setup "replay reports '$missing_files' as missing, expected /file.tmp"
report_success "replay reports only /file.tmp as missing"
