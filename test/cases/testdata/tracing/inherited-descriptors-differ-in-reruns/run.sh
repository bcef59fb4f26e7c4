#!/bin/bash
# A rerun must keep the writes to a traced standard error, and the offset that two descriptors share.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d -p /var/tmp) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
! grep -q saved "$2" || [ "$(cat "$1/disk/f")" = new ]
END
chmod +x check.sh
# check_program FIRST_DESCRIPTOR SECOND_DESCRIPTOR writes "new" in two parts. The descriptors 2, 3 and 4 share one offset of data/f.
check_program() {
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker check.sh --output job.trace -- \
		sh -c "echo x >data/g; printf n >&$1; printf ew >&$2; sync data/f & echo saving; wait; echo saved" 3<>data/f 4>&3 2>&3 >trace.log </dev/null &&
		[ "$(head -c 3 data/f)" = new ] || finish_test 2 "SETUP: $(cat data/f)"
	crashcut check --quiet -j 2 job.trace >check.log 2>&1
	status=$?
	echo "descriptors $1 and $2: $(head -1 check.log)"
	return $status
}
check_program 3 3 || finish_test 2 "CONTROL: the program fails with descriptor 3 alone"
wrong_results=
check_program 2 2
[ $? = 1 ] && wrong_results+=" with the standard error;"
check_program 3 4
[ $? = 1 ] && wrong_results+=" with a shared offset;"
[ -z "$wrong_results" ] || finish_test 1 "BUG: the correct program is FAILED$wrong_results"
finish_test 0 "OK"
