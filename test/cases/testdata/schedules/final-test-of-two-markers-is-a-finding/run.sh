#!/bin/bash
# Bug: A correct poll for two markers is `FAILED` if it tests both again after the loop
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
check_script() { crashcut check -j 2 --quiet --skip-fix-tests "$1.star" >report.txt 2>&1; }
cat >markers.star <<'END'
ranks = 2
def run(io, rank):
    if rank == 0:
        return [io.create("/a"), io.create("/b")]
    for _ in range(3):
        if io.exists("/a") and io.exists("/b"):
            break
    if not (io.exists("/a") and io.exists("/b")):
        fail("timeout")
END
sed 's| and io.exists("/b")||' markers.star >one_marker.star
check_script one_marker
[ $? = 0 ] || { echo 'SETUP: the control one_marker does not have the status 0'; exit 2; }
result=0
check_script markers
status=$?
[ $status = 0 ] || { echo "BUG: markers.star has the status $status, expected 0"; result=1; }
exit $result
