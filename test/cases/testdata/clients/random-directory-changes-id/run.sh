#!/bin/bash
# requires: python3
# Exit status: 1 while the bug shows, 0 if crashcut is right, 2 if the set-up fails.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SET-UP: crashcut is not on PATH"
prepare_data() { :; }
# get_verdict TRACE_ARGUMENT... traces a command on a new directory "data", and prints the verdict.
get_verdict() {
	rm -rf data && mkdir data && prepare_data || { echo SETUP; return; }
	timeout 300 crashcut trace --output job.trace "$@" >log 2>&1 </dev/null || { tail -n 2 log >&2; echo REFUSED; return; }
	timeout 200 crashcut check --quiet $check_flags job.trace >log 2>&1
	local status=$?
	grep -v '^target:' log | head -n 12 | cut -c 1-220 >&2
	case $status in 0) echo PASSED ;; 1) echo FAILED ;; 3) echo UNKNOWN ;; *) echo ERROR ;; esac
}
# compare_verdicts EXPECTED CONTROL TRIGGER ends the test.
compare_verdicts() {
	[ "$2" = "$1" ] && [ "$3" != SETUP ] || finish_test 2 "SET-UP: the control is $2 and the trigger $3, expected $1"
	[ "$3" = "$1" ] && finish_test 0 "OK: the verdict is $3"
	finish_test 1 "BUG: the verdict is $3, expected $1"
}
cat >model.py <<'END'
import os, sys, tempfile
directory = tempfile.mkdtemp(dir="data") if sys.argv[1] == "random" else "data/staging"
os.makedirs(directory, exist_ok=True)
with open(directory + "/state", "w") as file:
    file.write("new")
os.rename(directory, "data/checkpoint")
END
cat >check.star <<'END'
def check(io):
    if io.exists("/disk/checkpoint/state"):
        io.expect("/disk/checkpoint/state", 0, b"new")
END
# get_rerun_verdict NAMING accepts all findings of one trace, and prints the verdict of a second trace.
get_rerun_verdict() {
	local command=(--stripefs disk=data --checker check.star -- python3 model.py "$1")
	[ "$(get_verdict "${command[@]}")" = FAILED ] || { echo SETUP; return; }
	"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" job.trace >risks || exit 2
	check_flags="--accepted-risks risks" get_verdict "${command[@]}"
}
compare_verdicts PASSED "$(get_rerun_verdict constant)" "$(get_rerun_verdict random)"
