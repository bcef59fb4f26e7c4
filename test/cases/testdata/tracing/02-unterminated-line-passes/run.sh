#!/bin/bash
# A line that precedes its sync must fail behind sed and tee, also if the output ends without a newline.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
! grep -q saved "$2" || grep -q x "$1/disk/file"
END
chmod +x check.sh
check_job() {
	rm -rf data && mkdir data && touch data/file || exit 2
	crashcut trace --server disk=data --checker check.sh --output job.trace -- \
		bash -c "{ echo saved; echo x >data/file; sync data/file; $1 finished; } | sed 's/^/job: /' | tee log" >/dev/null || exit 2
	crashcut check --quiet job.trace
}
check_job echo # Control.
[ $? = 1 ] || exit 2
check_job printf
case $? in 1) exit 0 ;; 0) exit 1 ;; *) exit 2 ;; esac
