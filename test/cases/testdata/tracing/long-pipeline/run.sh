#!/bin/bash
# A line that precedes its sync must fail behind grep, sed and tee, also in an output of several blocks.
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
		bash -c "{ seq $1; echo saved; echo x >data/file; sync data/file; seq $1; } | grep -v 7 | sed s/q/r/ | tee log" >/dev/null || exit 2
	crashcut check --quiet job.trace
}
check_job 9 # Control.
[ $? = 1 ] || exit 2
for _ in 1 2 3; do
	check_job 3000
	case $? in 1) ;; 0) exit 1 ;; *) exit 2 ;; esac
done
