#!/bin/bash
# Bug: an accepted risk covers a call of `restart` that destroys a file in only some of the failing states in which it runs
# known-bug
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >template.star <<'END'
def setup(io):
    io.write(io.create("/model"), 0, "model")
    io.write(io.create("/log"), 0, "old")
def run(io, rank):
    io.write(io.create("/log.tmp"), 0, "new")
    io.rename("/log.tmp", "/log")
    io.create("/first")
    io.create("/second")
def restart(io):
    io.write(io.open("/model"), 0, "wrong" if CONDITION and not is_log_valid(io) else "model")
def is_log_valid(io):
    return io.read_file("/log") in (b"old", b"new")
def check(io):
    for is_valid in (is_log_valid(io), io.read_file("/model") == b"model"):
        if not is_valid:
            fail("damaged")
END
sed 's/CONDITION/False/' template.star >job.star
crashcut check --quiet --skip-fix-tests job.star --witness-directory witnesses >/dev/null 2>&1
[ $? = 1 ] && crashcut accept witnesses/*.witness --reason test >risks.txt || exit 2
sed 's|CONDITION|io.exists("/first") and not io.exists("/second")|' template.star >job.star
! crashcut check --quiet --skip-fix-tests job.star --accepted-risks risks.txt >/dev/null 2>&1
