#!/bin/bash
# Bug: The finding of an unchanged traced program is new in every run, and cannot stay accepted, if it involves a removed mkstemp file
# known-bug
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
# requires: python3
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >program.py <<'END'
import os, sys, tempfile
if sys.argv[1] == "random":
    journal, journal_path = tempfile.mkstemp(prefix="journal.", dir="data")
else:
    journal_path = "data/journal.fixed"
    journal = os.open(journal_path, os.O_CREAT | os.O_WRONLY)
directory = os.open("data", os.O_RDONLY)
os.write(journal, b"new")  # The fsync is missing.
os.fsync(directory)
file = os.open("data/f", os.O_WRONLY | os.O_TRUNC)
os.write(file, b"new")
os.fsync(file)
os.unlink(journal_path)
os.fsync(directory)
END
cat >check.sh <<'END'
#!/bin/sh
cat "$1"/disk/* | grep -qE 'old|new'
END
chmod +x check.sh
trace_program() {
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker check.sh --output job.trace -- python3 program.py "$1" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: $(tail -1 trace.log)"
}
# compare_runs random|fixed returns 0 if the finding of the first run is known and accepted in the second.
compare_runs() {
	rm -rf witnesses && trace_program "$1"
	crashcut check --quiet -j 2 job.trace --json --witness-directory witnesses >baseline.jsonl
	[ $? = 1 ] || finish_test 2 "SETUP: the program has no finding"
	crashcut accept witnesses/*.witness --expiry 2099-01-01 --reason test | tee risks.txt
	trace_program "$1"
	crashcut check --quiet -j 2 job.trace --baseline baseline.jsonl --fail-on new >gate.log 2>&1
	gate_status=$?
	crashcut check --quiet -j 2 job.trace --accepted-risks risks.txt >accepted.log 2>&1
	accepted_status=$?
	echo "$1: --fail-on new exits with $gate_status, --accepted-risks with $accepted_status; IDs: $(ls witnesses | cut -d. -f2 | xargs) and $(grep -oE '^ +[0-9a-f]{12} \[' accepted.log | tr -d ' [' | xargs)"
	[ $gate_status$accepted_status = 00 ]
}
compare_runs fixed || finish_test 2 "CONTROL: the finding is new with a fixed name"
compare_runs random || finish_test 1 "BUG: the finding of the unchanged program is new"
finish_test 0 "OK"
