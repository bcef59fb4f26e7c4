#!/bin/bash
# An optional import must not be blamed for the failure of a program whose uncrashed run is damaged too.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
python3 -c 'import sys; print("#!" + sys.executable)' >check.py || exit 2
cat >>check.py <<'END'
import sys
try:
    import absent_progress_bar
except ImportError:
    absent_progress_bar = None
if absent_progress_bar is None:
    print("no progress bar")
sys.exit(open(sys.argv[1] + "/disk/file").read() not in ("old value", "new"))
END
sed s/absent_progress_bar/json/ check.py >control.py && chmod +x check.py control.py || exit 2
check_job() {
	rm -rf data && mkdir data && printf 'old value' >data/file || exit 2
	crashcut trace --server disk=data --checker "$1" --output job.trace -- sh -c 'printf new 1<>data/file' || exit 2
	crashcut check --quiet job.trace >output
	cat output
	grep -q 'rejects the files .* without a crash' output
}
check_job control.py || exit 2
check_job check.py
