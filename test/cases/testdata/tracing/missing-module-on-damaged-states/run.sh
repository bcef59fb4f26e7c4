#!/bin/bash
# Bug: Known: a module that the machine lacks gives a finding if only damaged states import it
# requires: python3
# A checker that fails for lack of a module, which only damaged states import, must give no verdict.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v python3 >/dev/null || finish_test 2 "SETUP: python3 is not on PATH"
mkdir data modules && printf old >data/f && : >modules/uninstalled_repair_module.py
timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.py" --output job.trace -- \
	sh -c 'printf new >data/f; sync data/f' >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
PYTHONPATH=$PWD/modules timeout 300 crashcut check -j 2 job.trace >check.log 2>&1 || finish_test 2 "CONTROL: the job does not pass with the module installed"
timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
[ $? = 1 ] && finish_test 1 "BUG: $(head -1 check.log)"
finish_test 0 "OK: $(head -1 check.log)"
