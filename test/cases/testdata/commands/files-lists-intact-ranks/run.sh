#!/bin/bash
# A restart that changes nothing must not add an intact file to Files.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def run(io, rank):
    io.write(io.create("/part.0"), 0, "data")
    file = io.create("/part.1")
    io.write(file, 0, "data")
    io.fsync(file)
    io.fsync_dir("/")
    io.mark("saved")

def check(io):
    if io.reached("saved") and not all([io.holds(path, 0, "data") for path in ["/part.0", "/part.1"]]):
        fail("a part is damaged")
END
list_files() { crashcut check --quiet --json --skip-fix-tests job.star | grep -o '"files":[^]]*]' | sort -u; }
[ "$(list_files)" = '"files":["/part.0"]' ] || exit 2 # Control.
printf 'def restart(io):\n    if io.exists("/lock"):\n        io.unlink("/lock")\n' >>job.star
actual_files=$(list_files)
echo "$actual_files"
[ "$actual_files" = '"files":["/part.0"]' ]
