#!/bin/bash
# A self-contained Node.js checker must give a verdict, although its interpreter looks for package.json.
# requires: node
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
command -v node >/dev/null || finish_test 2 "SETUP: node is not installed"
cat >check.js <<'END'
#!/usr/bin/env node
const content = require("fs").readFileSync(process.argv[2] + "/disk/f", "utf8");
process.exit(content === "old" || content === "new" ? 0 : 1);
END
# The control runs the same code with `node -e`, which looks for no package.json.
cat >control.sh <<'END'
#!/bin/sh
exec node -e 'process.exit(["old", "new"].includes(require("fs").readFileSync(process.argv[1] + "/disk/f", "utf8")) ? 0 : 1)' "$1"
END
chmod +x check.js control.sh
check_program control.sh "$correct_program" || finish_test 2 "CONTROL: the correct program does not pass"
check_program check.js "$correct_program" || finish_test 1 "BUG: a self-contained Node.js checker gives no verdict"
finish_test 0 "OK: the correct program passes"
