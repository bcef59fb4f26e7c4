#!/bin/bash
# A real fix is not absent if the checker calls is_file on the program beside its references. Status 1: the bug shows.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir project && echo new >project/state.reference || exit 2
cat >check.py <<END
#!/usr/bin/python3
import pathlib, sys
if "saved" in pathlib.Path(sys.argv[2]).read_text():
    for path in pathlib.Path("$PWD/project").iterdir():
        if path.is_file() and path.suffix == ".reference" and path.read_bytes() != pathlib.Path(sys.argv[1], "disk", path.stem).read_bytes():
            sys.exit(1)
END
chmod +x check.py
# check_job PROGRAM_PATH SYNC_COMMAND FLAG...
check_job() {
	rm -rf data && mkdir data && echo old >data/state || exit 2
	echo "echo new 1<>data/state; $2; echo saved" >"$1"
	crashcut trace --server disk=data --checker check.py --output job.trace -- sh "$1" >/dev/null 2>&1 || exit 2
	crashcut check --quiet --sandbox-read "$PWD/project" "${@:3}" job.trace
}
get_mark() {
	check_job "$1" true --json >baseline.json
	check_job "$1" 'sync data/state' --baseline baseline.json | grep -A1 'application, '
}
get_mark save.sh | grep 'application, absent' || exit 2 # Control: the program is in another directory.
mark=$(get_mark project/save.sh) && echo "$mark"
case $mark in *'application, absent'*) ;; *) echo "BUG: a real fix is not absent"; exit 1 ;; esac
