#!/bin/bash
# Bug: Rules without offsets do not accept an unchanged concurrent program if its command names a log outside the traced directories
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
# LATE_PART stands for the scheduler's choice, so that the orders are repeatable.
cat >model.sh <<'X'
$LOG_COMMAND >"$1"
rm -f printed finished
wait_for_file() { until [ -e "$1" ]; do sleep 0.05; done; }
write_part() {
	[ "$1" != "$LATE_PART" ] || wait_for_file printed
	printf x | dd of=data/field bs=4096 seek="$1" conv=notrunc,sync,fsync status=none
	: >finished
}
write_part 0 & write_part 2 &
wait_for_file finished # The bug: this waits for only one part.
echo saved
: >printed
wait
X
cat >check.star <<'X'
def check(io):
    if io.reached("saved") and io.read_file("/disk/field") != io.read_file("/.final/disk/field"):
        fail("the saved field is damaged")
X
# run_gate LOG_COMMAND
run_gate() {
	for part in 0 2; do
		rm -rf data; mkdir -p data $part; head -c 16384 /dev/zero >data/field
		LOG_COMMAND=$1 LATE_PART=$part crashcut trace --reruns 0 --server disk=data --checker check.star -o $part/job.trace -- sh model.sh run.log >/dev/null 2>&1 || return 9
	done
	crashcut check -q --witness-directory 0/witnesses 0/job.trace >/dev/null
	[ $? = 1 ] || return 9
	crashcut accept 0/witnesses/*.witness --reason test | sed -E 's/ (at|nth) [^ ]+//g' >risks.txt
	crashcut check -q 2/job.trace --accepted-risks risks.txt
}
run_gate "echo started"; report_status control "constant log" $? 0
run_gate "date +%s%N"; report_status trigger "log with a time" $? 0
exit $result
