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
import os, sys
def write_log():  # The accepted risk: no fsync.
    with open("data/log.tmp", "w") as file:
        file.write("new")
    os.rename("data/log.tmp", "data/log")
def write_restart():
    descriptor = os.open("data/restart.new", os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, b"new")
    if sys.argv[1] == "synced":
        os.fsync(descriptor)
    os.replace("data/restart.new", "data/restart")
write_log()
write_restart()
END
cat >check.star <<'END'
def check(io):
    if io.read_file("/disk/restart") not in [b"old", b"new"]:
        fail("restart is damaged")
    if io.read_file("/disk/log") not in [b"old", b"new"]:
        fail("log is damaged")
END
prepare_data() { printf old | tee data/log >data/restart; }
checker=check.star
[ "$(get_verdict --stripefs disk=data --checker $checker -- python3 model.py synced 2>/dev/null)" = FAILED ] || exit 2
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" job.trace >risks || exit 2
crashcut check --quiet --json job.trace >baseline.json
check_flags="--accepted-risks risks --baseline baseline.json"
verdict=$(get_verdict --stripefs disk=data --checker $checker -- python3 model.py unsynced 2>/dev/null)
head -n 6 log
crashcut check --quiet --engine explicit $check_flags job.trace | grep "^  [0-9a-f]"
[ "${PIPESTATUS[0]}" = 1 ] || finish_test 2 "SET-UP: the control does not fail"
case $verdict in
PASSED) finish_test 1 "BUG: status 0 after the fsync of the restart file was removed" ;;
FAILED) finish_test 0 OK ;;
esac
exit 2
