#!/bin/bash
# Bug: A correct script is `FAILED` by a panic of the scenario "processes-workload" if a rename makes a path longer than 4,095 bytes
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >long.star <<'X'
def run(io, rank):
    for root in ("/a", "/b"):
        path = root
        io.mkdir(path)
        for _ in range(12):
            path += "/" + "d" * 250
            io.mkdir(path)
    io.rename("/a", path + "/a")
X
sed 's/250/100/' long.star >short.star
crashcut check -q short.star >/dev/null 2>&1; report_status control "names of 100 bytes" $? 0
crashcut check -q long.star 2>&1 | grep -E '^(FAILED|PASSED)|panic'; report_status trigger "names of 250 bytes" "${PIPESTATUS[0]}" 0
exit $result
