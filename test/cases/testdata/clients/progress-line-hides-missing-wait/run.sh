#!/bin/bash
# A background job's progress line must not hide the missing wait for that job. Status 1: the bug shows.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
printf 'def check(io):\n    if io.reached("saved"):\n        io.expect("/disk/f", 0, "new")\n' >check.star
# check_program TRACE_FLAG LAST_BACKGROUND_COMMAND. The main shell makes no call on the server.
check_program() {
	rm -rf data && mkdir data && echo old >data/f || exit 2
	crashcut trace "$1" disk=data --checker check.star --output job.trace -- \
		bash -c "(echo new 1<>data/f; sync data/f; $2) & sleep 2; echo saved; wait" >/dev/null 2>&1 || exit 2
	crashcut check --quiet job.trace 2>/dev/null | grep -E '^[A-Z]+ |missing wait'
	return "${PIPESTATUS[0]}"
}
check_program --server true; [ $? = 1 ] || exit 2 # Control.
check_program --stripefs 'echo copied'; [ $? = 1 ] || exit 2 # Control.
check_program --server 'echo copied' && { echo "BUG: a missing wait passes"; exit 1; }
exit 0
