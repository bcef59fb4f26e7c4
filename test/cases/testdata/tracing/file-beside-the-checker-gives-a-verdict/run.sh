#!/bin/bash
# Bug: A checker that opens a file beside itself gets a verdict without it: a broken program is `PASSED`, a correct one `FAILED`
# A checker that cannot open a file beside itself must give no verdict, as it does for the absolute path of that file.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
cp "$input_directory"/{listed.sh,compared.sh,names,expected} .
# check_program CHECKER COMMAND
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	timeout 300 crashcut trace --server disk=data --checker "$1" --output job.trace -- sh -c "$2" >trace.log 2>&1 </dev/null ||
		finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 "${@:3}" job.trace >check.log 2>&1
	status=$?
	echo "$1: $(head -1 check.log)"
	return $status
}
broken_program='cp expected data/f; echo saved' correct_program='cp expected data/f; sync data/f; echo saved'
for name in listed compared; do
	sed "s|\$(dirname \"\$0\")|$PWD|" $name.sh >absolute-$name.sh && chmod +x absolute-$name.sh
done
check_program absolute-listed.sh "$broken_program"
[ $? -gt 2 ] || finish_test 2 "CONTROL: a hidden absolute path gives a verdict"
check_program absolute-listed.sh "$broken_program" --sandbox-read "$PWD/names"
[ $? = 1 ] || finish_test 2 "CONTROL: the broken program does not fail with a readable list"
check_program absolute-compared.sh "$correct_program" --sandbox-read "$PWD/expected" ||
	finish_test 2 "CONTROL: the correct program does not pass with a readable reference"
check_program listed.sh "$broken_program"
broken_status=$?
check_program compared.sh "$correct_program"
correct_status=$?
[ $broken_status != 0 ] && [ $correct_status != 1 ] && finish_test 0 "OK: a missing file beside the checker gives no wrong verdict"
finish_test 1 "BUG: the broken program has status $broken_status, and the correct one status $correct_status"
