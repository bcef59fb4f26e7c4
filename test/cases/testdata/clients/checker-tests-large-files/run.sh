#!/bin/bash
# A checker that asks for the sizes of many large files must not be delayed by their content.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir library
cat >check.py <<END
#!/usr/bin/env python3
import sys
sys.path.insert(0, "$work_directory/library")
import validation
if "saved" in open(sys.argv[2]).read():
    validation.validate_restart(sys.argv[1] + "/disk/restart")
END
chmod +x check.py
trace_job() {
	rm -rf data && mkdir data "$1" && echo old >data/restart || exit 2
	crashcut trace --server disk=data --checker check.py --output "$1/job.trace" -- bash -c "$2; echo saved" >/dev/null 2>&1 || exit 2
}
check_job() { timeout 100 crashcut check --quiet --parallelism 2 --sandbox-read library "$@"; }
trace_job synced 'echo new 1<>data/restart; sync data/restart'
mkdir library/reference
cat >library/validation.py <<END
import glob, os
def validate_restart(path):
    sizes = [os.path.getsize(name) for name in glob.glob("$work_directory/library/reference/*")]
    assert open(path).read() == "new\n"
END
check_job synced || exit 2 # Control.
truncate -s 20M $(seq -f library/reference/%g.nc 3000) || exit 2 # The files are sparse.
check_job --timeout 70s synced | cut -c 1-200
[ "${PIPESTATUS[0]}" = 0 ] || { echo "BUG: no verdict after $SECONDS s"; exit 1; }
