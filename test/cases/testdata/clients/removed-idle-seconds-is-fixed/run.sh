#!/bin/bash
# Bug: An unchanged file system bug is `fixed` once the script lowers `idle_seconds`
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

# The bug of TestIdleSecondsReachesLateWork: the first storage server deletes its chunks after two days.
build_target broken 's/^\t"syscall"/&; "time"/
s|^\tvar handler requestHandler|\tstartTime := host.Now()\
\tvar runTick func() error\
\trunTick = func() error {\
\t\tif host.StartTimer(time.Second, runTick); host.Now().Sub(startTime) > 48*time.Hour {\
\t\t\tnames, _ := local.List(chunksPath)\
\t\t\tfor _, name := range names { _ = local.Unlink(chunksPath + "/" + name) }\
\t\t}\
\t\treturn nil\
\t}\
\tif server == MetadataServerCount { host.StartTimer(time.Second, runTick) }\
&|' stripefs/remote.go
{ cat broken; echo; } >rebuilt && chmod +x rebuilt # The same bug in a build with another hash.
# write_script DIRECTORY IDLE_SECONDS
write_script() {
	mkdir "$1"
	printf 'idle_seconds = %d\n\ndef run(io, rank):\n    file = io.create("/file", stripe_size = 4096)\n    io.write(file, 0, "x" * 40960)\n    io.fsync(file)\n' "$2" >"$1/idle.star"
}
write_script long 180000
write_script short 3600
require_status 1 "the baseline" check -q long --target ./broken --json --witness-directory witnesses
mv output.txt baseline.jsonl
witness_path=$(ls witnesses/*.witness | head -1)
require_status 1 "control: the unchanged script on the next build" verify -q "$witness_path" --target ./rebuilt
run_crashcut verify -q "$witness_path" --target ./rebuilt --workload short/idle.star >output.txt
status=$?
conclusion=$(tail -1 output.txt)
echo "$conclusion (status $status)"
require_status 0 "the comparison" check -q short --target ./rebuilt --baseline baseline.jsonl
grep -E '^  [0-9a-f]{12}' output.txt
if [[ $conclusion == fixed* ]] || grep -q 'filesystem, fixed' output.txt; then report_bug "a lower idle_seconds marks an unchanged loss of synced data as fixed"; fi
report_success "a script with a lower idle_seconds is no controlled experiment"
