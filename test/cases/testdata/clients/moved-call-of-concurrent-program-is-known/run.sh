#!/bin/bash
# Bug: a new bug of a concurrent traced program is `known` if it only moves a call on the files of a known finding
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved") and io.read_file("/disk/field") != io.read_file("/.final/disk/field"):
        fail("the saved field is damaged")
END
# trace_job COMMANDS traces them beside another task.
trace_job() {
	rm -rf data && mkdir data && head -c 12288 /dev/zero >data/field
	cat >model.sh <<END
write_part() { printf x | dd of=data/field bs=4096 seek="\$1" conv=notrunc,sync status=none; }
mkfifo signal
(read -r line <signal; mkdir data/other) &
$1
echo >signal
wait
rm signal
END
	crashcut trace --reruns 0 --server disk=data --checker check.star --output job.trace -- sh model.sh >trace.log 2>&1 || { cat trace.log; exit 2; }
}
known_commands='write_part 0; sync data/field; write_part 1; echo saved'
trace_job "$known_commands"
crashcut check --quiet --json job.trace >baseline.json
[ $? = 1 ] || exit 2
trace_job "$known_commands"
crashcut check --quiet --baseline baseline.json --fail-on new job.trace >/dev/null || exit 2
trace_job 'sync data/field; write_part 0; write_part 1; echo saved'
crashcut check --quiet --baseline baseline.json --fail-on new job.trace >report.txt
[ $? = 1 ] && exit 0
echo "BUG: the write that the moved sync has left unsynced is known"
exit 1
