#!/bin/bash
# Bug: `--fail-on new` passes a new checkpoint bug if the baseline has any finding of that layer
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) && cd "$work_directory" || { echo "SET-UP FAILURE: mktemp failed"; exit 2; }
trap 'rm -rf "$work_directory"' EXIT
unset CRASHCUT_CONFIG
fail_setup() { echo "SET-UP FAILURE: $*"; exit 2; }
report_bug() { echo "BUG: $*"; exit 1; }
report_success() { echo "OK: $*"; exit 0; }
run_crashcut() { timeout 300 crashcut "$@" 2>>stderr.log; }
# require_status STATUS DESCRIPTION ARGUMENT... writes the standard output of crashcut to output.txt.
require_status() {
	run_crashcut "${@:3}" >output.txt
	local status=$?
	[ "$status" = "$1" ] || fail_setup "$2: exit status $status, expected $1"
}
# build_target NAME SED_SCRIPT FILE... builds stripefs with the edited FILEs, and leaves the checkout unchanged.
build_target() {
	local replacements="" file
	for file in "${@:3}"; do
		sed "$2" "$SOURCE_DIRECTORY/$file" >"$1.${file//\//_}"
		cmp -s "$SOURCE_DIRECTORY/$file" "$1.${file//\//_}" && fail_setup "the edit of $file for $1 changes nothing"
		replacements+="${replacements:+,}\"$SOURCE_DIRECTORY/$file\":\"$work_directory/$1.${file//\//_}\""
	done
	echo "{\"Replace\":{$replacements}}" >"$1.json"
	(cd "$SOURCE_DIRECTORY" && CGO_ENABLED=0 timeout 150 go build -trimpath -overlay "$work_directory/$1.json" -o "$work_directory/$1" ./cmd/stripefs) ||
		fail_setup "the target $1 did not build"
}

# The known bug: Save does not sync the directory after it renames the manifest.
known_edit='s/^\tif err := s.session.SyncDirectory(directory); err != nil {/\tif err := error(nil); err != nil {/'
# The new bug: after an interrupted Save, the next Save of that step fails with "directory not empty".
new_edit='s/err = removeDataFiles(session, stepDirectory)/err = session.Rmdir(stepDirectory)/'
build_target known "$known_edit" checkpoint/save.go
build_target new "$new_edit" checkpoint/prune.go
build_target both "$known_edit;$new_edit" checkpoint/save.go checkpoint/prune.go

check=(check -q "$input_directory/checkpoint.star")
require_status 1 "the baseline" "${check[@]}" --target ./known --json
mv output.txt baseline.jsonl
gate=(--baseline baseline.jsonl --fail-on new)
require_status 0 "control: the unchanged build" "${check[@]}" --target ./known "${gate[@]}"
require_status 1 "control: the new bug alone" "${check[@]}" --target ./new "${gate[@]}"
grep -q 'new\] save failed after a restart' output.txt || fail_setup "control: the new bug has no finding"
run_crashcut "${check[@]}" --target ./both "${gate[@]}" >output.txt
status=$?
grep -E '^[A-Z]|^  [0-9a-f]{12}|fail too' output.txt
[ $status = 0 ] && report_bug "--fail-on new exits with 0 for a build whose Save fails after a restart"
[ $status = 1 ] || [ $status = 3 ] || fail_setup "check exited with $status"
report_success "the build with the new bug has the exit status $status"
