#!/bin/bash
# A link or a rename between two top-level directories must succeed in reruns too.
# requires: python3
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d -p /var/tmp) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory" $staging_directory' EXIT
staging_directory=$(mktemp -d -p /tmp)
# A link needs one mount.
ln "$(mktemp -p "$staging_directory")" probe 2>/dev/null || { rm -rf "$staging_directory" && staging_directory=$(mktemp -d -p /var/tmp); }
cat >check.sh <<'END'
#!/bin/sh
content=$(cat "$1/disk/f")
[ "$content" = "header new" ] || { [ "$content" = old ] && ! grep -q saved "$2"; }
END
chmod +x check.sh
# check_program SHELL_COMMAND
check_program() {
	rm -rf data input && mkdir data && printf old >data/f && printf new >"$staging_directory/input"
	crashcut trace --server disk=data --checker check.sh --output job.trace -- sh -c "$1" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: $(tail -1 trace.log)"
	crashcut check --quiet -j 2 job.trace >check.log 2>&1
	status=$?
	grep -E '^[A-Z]+ |Execution|cannot be repeated|\[application' check.log | cut -c1-220
	return $status
}
# The program is correct: it waits for its writer. A second task prints a progress line meanwhile.
save_command='(printf "header " >data/t; cat input >>data/t; sync data/t; mv data/t data/f; sync data) & echo saving; wait; echo saved'
missing_wait='(printf "header new" >data/t; sync data/t; mv data/t data/f; sync data) & sleep 0.5; echo saved'
check_program "cp $staging_directory/input input; $save_command" || finish_test 2 "CONTROL: the correct program fails with cp"
check_program "set -e; cp $staging_directory/input input; $missing_wait"
[ $? = 1 ] || finish_test 2 "CONTROL: the missing wait is not found with cp"
wrong_results=
check_program "ln $staging_directory/input input; $save_command"
[ $? = 1 ] && wrong_results+=" the correct program is FAILED with ln;"
check_program "set -e; python3 -c 'import os; os.rename(\"$staging_directory/input\", \"input\")'; $missing_wait" && wrong_results+=" the missing wait passes with rename;"
[ -z "$wrong_results" ] || finish_test 1 "BUG:$wrong_results"
finish_test 0 "OK"
