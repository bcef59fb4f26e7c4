#!/bin/bash
# Bug: A `mv` from /tmp to another top-level directory prevents all reruns, so a missing wait passes
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d -p /var/tmp) && staging_directory=$(mktemp -d -p /tmp) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory" "$staging_directory"' EXIT
[ "$(stat -c %d .)" = "$(stat -c %d "$staging_directory")" ] || finish_test 2 "SETUP: /tmp and /var/tmp must be on one file system"
cat >check.sh <<'END'
#!/bin/sh
! grep -q saved "$2" || [ "$(cat "$1/disk/f")" = new ]
END
chmod +x check.sh
# check_program COPY_COMMAND
check_program() {
	rm -rf data logs job.trace && mkdir data logs && printf old >data/f
	crashcut trace --server disk=data --checker check.sh --output job.trace -- sh -c "
		date >$staging_directory/log; $1 $staging_directory/log logs/log
		(printf new 1<>data/f; sync data/f) & sleep 1; echo saved" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: $(tail -1 trace.log)"
	crashcut check -j 2 job.trace >check.log 2>&1
}
check_program cp
[ $? = 1 ] || finish_test 2 "CONTROL: the missing wait is not found with cp"
check_program mv
status=$?
grep -A4 -E '^[A-Z]+ ' check.log
[ $status = 1 ] && finish_test 0 "OK: the missing wait is found"
finish_test 1 "BUG: with mv, check exits with $status"
