#!/bin/bash
# Rules without offsets must accept the finding of an unchanged concurrent program if its tasks happen to run in another order.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
# exclusive
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'kill $process_ids 2>/dev/null; wait; cd / && rm -rf "$work_directory"' EXIT
# The delays stand for the scheduler's choice, so that the orders are repeatable.
cat >model.sh <<'E'
write_part() { sleep "$2"; printf x | dd of=data/field bs=4096 seek="$1" conv=notrunc,sync,fsync status=none; }
set -- $DELAYS
write_part 0 "$1" & write_part 1 "$2" & write_part 2 "$3" &
sleep 0.8 # The bug: this is no wait.
echo saved
wait
E
cat >check.star <<'E'
def check(io):
    if io.reached("saved") and io.read_file("/disk/field") != io.read_file("/.final/disk/field"):
        fail("the saved field is damaged")
E
printf '%s 2999-01-01 test\n' 'write /field before mark "saved"' 'mark "saved" atomic with write /field' 'write /field before write /field' >risks.txt
delay_lists=("0 0.2 0.4" "0.4 0.2 0" "0.2 0 0.4")
for index in 0 1 2; do
	rm -rf data && mkdir data $index && head -c 12288 /dev/zero >data/field
	DELAYS=${delay_lists[index]} crashcut trace --hold-time 1s --server disk=data --checker check.star --output $index/job.trace -- sh model.sh >trace.log 2>&1 ||
		finish_test 2 "SETUP: $(cat trace.log)"
	crashcut check --quiet $index/job.trace >/dev/null
	[ $? = 1 ] || finish_test 2 "SETUP: the program has no finding"
	crashcut check --quiet --accepted-risks risks.txt $index/job.trace || finish_test 1 "BUG: the rules do not accept run $index"
done
finish_test 0 "OK"
