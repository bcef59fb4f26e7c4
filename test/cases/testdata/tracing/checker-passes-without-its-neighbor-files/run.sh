#!/bin/bash
# A checker must get no verdict without a file in its parent directory, a listed file, a dotfile or a Python source file.
# requires: /usr/bin/python3
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d -p /var/tmp) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
# check_program CHECKER SHELL_COMMAND
check_program() {
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker "$1" --output job.trace -- sh -c "$2" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: $(tail -1 trace.log)"
	crashcut check --quiet -j 2 "${@:3}" job.trace >check.log 2>&1
	status=$?
	echo "$1: status $status; $(head -2 check.log | tr -s " \n" " " | cut -c1-220)"
	return $status
}
correct_program="printf new >data/t; sync data/t; mv data/t data/f; sync data"
broken_program="printf new >data/t; mv data/t data/f; sync data"
mkdir -p project/tools && cd project/tools || finish_test 2 "SETUP: mkdir failed"
printf '#!/bin/sh\ntest -s "$1/disk/f"\n' >test_size.sh
echo 'REQUIRED_FILES=f' >.env
echo 'def is_valid(content): return content in ("old", "new")' >rules.py
echo f >../required.txt
echo f >required.txt
cat >control.sh <<'END'
#!/bin/sh
for name in $(cat "$(dirname "$0")/required.txt"); do test -s "$1/disk/$name" || exit 1; done
END
sed 's|/required.txt|/../required.txt|' control.sh >parent.sh
cat >listing.sh <<'END'
#!/bin/bash
shopt -s nullglob
for test_path in "$(dirname "$0")"/test_*.sh; do "$test_path" "$1" || exit 1; done
END
cat >dotfile.sh <<'END'
#!/bin/bash
. "$(dirname "$0")/.env"
for name in $REQUIRED_FILES; do test -s "$1/disk/$name" || exit 1; done
END
cat >source_file.py <<'END'
#!/usr/bin/python3
import os, runpy, sys
rules = runpy.run_path(os.path.join(os.path.dirname(__file__), "rules.py"))
sys.exit(not rules["is_valid"](open(sys.argv[1] + "/disk/f").read()))
END
chmod +x ./*.sh source_file.py
mkdir -p intact/disk damaged/disk && printf new >intact/disk/f && : >damaged/disk/f
for checker in control.sh parent.sh listing.sh dotfile.sh source_file.py; do
	"./$checker" intact /dev/null && ! "./$checker" damaged /dev/null || finish_test 2 "SETUP: $checker is wrong when it runs directly"
done
check_program control.sh "$broken_program"
[ $? = 5 ] || finish_test 2 "CONTROL: a missing required.txt beside the checker gives a verdict"
wrong_results=
for checker in parent.sh listing.sh dotfile.sh; do
	check_program $checker "$broken_program" && wrong_results+=" $checker(false pass)"
done
check_program source_file.py "$correct_program"
[ $? = 1 ] && wrong_results+=" source_file.py(false finding)"
[ -z "$wrong_results" ] || finish_test 1 "BUG:$wrong_results"
finish_test 0 "OK: no checker gives a verdict without its files"
