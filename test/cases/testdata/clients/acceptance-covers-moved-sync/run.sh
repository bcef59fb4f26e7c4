#!/bin/bash
# The entry for an unsynced last step must not accept a misplaced sync in every other step.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
step=$(sed -n 's/^saved //p' "$2" | tail -n 1)
[ "$(cat "$1/disk/state")" -ge "${step:-0}" ] || exit 1
END
chmod +x check.sh
# trace_job BODY: BODY follows the sync of the temporary file in each of the steps 1 to 3. Step 4 never syncs the directory.
trace_job() {
	rm -rf data && mkdir data && echo 0 >data/state
	crashcut trace --server disk=data --checker check.sh --output job.trace -- sh -c "
		for step in 1 2 3; do echo \$step >data/next; sync data/next; $1; echo saved \$step; done
		echo 4 >data/next; sync data/next; mv data/next data/state; echo saved 4" >/dev/null 2>&1 || exit 2
}
trace_job 'mv data/next data/state; sync data'
crashcut check --quiet job.trace | tee report
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" job.trace >risks || exit 2
crashcut check --quiet --accepted-risks risks job.trace >/dev/null || exit 2
trace_job 'mv data/next data/state'
crashcut check --quiet --accepted-risks risks job.trace >/dev/null
[ $? = 1 ] || exit 2 # Control: without the syncs.
trace_job 'sync data; mv data/next data/state'
crashcut check --quiet --accepted-risks risks job.trace
case $? in 1) ;; 0) echo "BUG: the accepted loss of the last step accepts that of every step"; exit 1 ;; *) exit 2 ;; esac
