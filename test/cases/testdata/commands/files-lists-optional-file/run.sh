#!/bin/bash
# Files must not list a pending file that the check reads but does not require.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def run(io, rank):
    io.mark("saved")
    io.close(io.create("/step-1.log"))
    io.close(io.create("/step-1.nc"))
    io.fsync_dir("/")

def check(io):
    io.exists("/step-1.log")
    if io.reached("saved") and not io.exists("/step-1.nc"):
        fail("no output")
END
grep -v "^    io.exists" job.star >control.star
list_files() { crashcut check --quiet --json --skip-fix-tests "$1" | grep -o '"files":[^]]*]' | sort -u; }
[ "$(list_files control.star)" = '"files":["/step-1.nc"]' ] || exit 2
actual_files=$(list_files job.star)
echo "$actual_files"
[ "$actual_files" = '"files":["/step-1.nc"]' ]
