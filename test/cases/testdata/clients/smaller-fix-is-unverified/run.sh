#!/bin/bash
# A real fix of a traced program must be fixed although it starts fewer processes, or adds a hard link to the file.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved"):
        io.expect("/disk/f", 0, "new")
END
echo new >input
# trace_job FLAG DIRECTORY SCRIPT
trace_job() {
	rm -rf data "$2" && mkdir data "$2" && echo old >data/f || exit 2
	timeout 300 crashcut trace "$1" disk=data --checker check.star --output "$2/job.trace" -- bash -c "$3; echo saved" >/dev/null 2>&1 || exit 2
}
# is_fixed FLAG BROKEN_SCRIPT CORRECT_SCRIPT
is_fixed() {
	trace_job "$1" broken "$2" && trace_job "$1" correct "$3"
	timeout 300 crashcut check --quiet --parallelism 2 --json broken >baseline.json 2>/dev/null
	timeout 300 crashcut check --quiet --parallelism 2 --baseline baseline.json correct >report 2>/dev/null || exit 2
	grep -A1 'application, ' report && grep -q 'application, absent' report
}
is_fixed --server 'echo new 1<>data/f' 'echo new 1<>data/f; sync data/f' || exit 2 # Controls.
is_fixed --stripefs 'cp input data/t; mv data/t data/f; sync data' 'cp input data/t; sync data/t; mv data/t data/f; sync data' || exit 2
bug_count=0
is_fixed --stripefs 'cp input data/t; mv data/t data/f; sync data' 'dd if=input of=data/f conv=notrunc,fsync' || bug_count=$((bug_count + 1))
is_fixed --server 'echo new 1<>data/f' 'echo new 1<>data/f; sync data/f; ln data/f data/f.1' || bug_count=$((bug_count + 1))
[ $bug_count = 0 ] || { echo "BUG: $bug_count real fixes are not absent"; exit 1; }
