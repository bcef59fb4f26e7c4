#!/bin/sh
# A second check with the same --cache-directory does not run the checker again, unless a file of the machine that the checker has
# looked up, or a variable, has changed.
# requires: python3
set -u
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir "$work_directory/run" "$work_directory/settings" && cd "$work_directory/run" || exit 2
cat >../checker.py <<END
#!/usr/bin/env python3
import os, sys
expected = open("$work_directory/settings/expected").read()
path = sys.argv[1] + "/run/restart"
sys.exit(os.path.exists(path) and os.path.getsize(sys.argv[2]) == 0 and open(path).read() != expected)
END
chmod +x ../checker.py && echo 1 >../settings/expected
crashcut trace --stripefs run=. --checker ../checker.py --output ../job.trace -- sh -c '
	echo 1 >restart.tmp; sync restart.tmp; mv restart.tmp restart; sync .; echo saved' || exit 2
# require_check STATUS COMPARISON compares the number of replays with 0.
require_check() {
	crashcut check --quiet --json --cache-directory ../cache --sandbox-read ../settings ../job.trace >../report.json
	status=$?
	replay_count=$(python3 -c 'import json; print(json.load(open("../report.json"))["statistics"].get("replay_count", 0))')
	echo "status $status after $replay_count replays, expected $1 and $2 0"
	[ $status -eq "$1" ] && test "$replay_count" "$2" 0 || exit 1
}
require_check 0 -gt
require_check 0 -eq
echo 2 >../settings/expected
require_check 1 -gt
require_check 1 -eq
export FURTHER_SETTING=1
require_check 1 -gt
