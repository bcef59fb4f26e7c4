#!/bin/bash
# Bug: A checker that runs `cp -a` has no verdict if a file has an extended attribute
# requires: python3 /etc/xattr.conf
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
# check_program CHECKER_LINE
check_program() {
	printf '#!/bin/bash\n%s\n' "$1" >check.sh && chmod +x check.sh && rm -rf data && mkdir data && printf old >data/f || finish_test 2 "SETUP: no files"
	python3 -c 'import os; os.setxattr("data/f", "user.origin", b"1")' || finish_test 2 "SETUP: no extended attributes"
	crashcut trace --server disk=data --checker check.sh --output job.trace -- sh -c "printf new >data/f.tmp; sync data/f.tmp; mv data/f.tmp data/f" \
		>trace.log 2>&1 </dev/null || finish_test 2 "SETUP: $(tail -1 trace.log)"
	crashcut check -j 2 job.trace >check.log 2>&1
}
check_program 'cp -r "$1/disk" copy && grep -qE "old|new" copy/f' || finish_test 2 "CONTROL: $(cat check.log)"
check_program 'cp -a "$1/disk" copy && grep -qE "old|new" copy/f' || finish_test 1 "BUG: $(grep -E -m 2 "^[A-Z]+ job|Reason|Damage" check.log)"
finish_test 0 "OK: the correct program passes"
