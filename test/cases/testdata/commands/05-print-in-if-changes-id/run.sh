#!/bin/bash
# A print of literals inside an if statement of check must not change the ID of a finding.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def run(io, rank):
    io.close(io.create("/f"))
def check(io):
    if not io.exists("/g"):
        fail("no file")
END
get_finding_id() { crashcut check --quiet job.star | grep -oE '[0-9a-f]{12} \[application\]'; }
expected_id=$(get_finding_id) || exit 2
sed -i 's/^    if not/    print("checking")\n&/' job.star
[ "$(get_finding_id)" = "$expected_id" ] || exit 2 # Control.
sed -i 's/^        fail/        print("missing")\n&/' job.star
actual_id=$(get_finding_id) || exit 2
echo "the ID is $actual_id, expected $expected_id"
[ "$actual_id" = "$expected_id" ]
