#!/bin/bash
# Bug: an accepted risk covers a `restart` that destroys a file which it has rewritten harmlessly before, in only some pairs of crashes
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >template.star <<'END'
def setup(io):
    io.write(io.create("/model"), 0, "model")
    io.write(io.create("/log"), 0, "old")
def run(io, rank):
    io.create("/dirty")
    io.mark("dirty")
def save_log(io):
    io.write(io.create("/log.tmp"), 0, "new")
    io.rename("/log.tmp", "/log")
    io.create("/finished")
def is_log_valid(io):
    return io.read_file("/log") in (b"old", b"new")
def restart(io):
    if not is_log_valid(io) and CONDITION:
        io.create("/model")
    elif not is_log_valid(io):
        io.write(io.open("/model"), 0, "model")
    elif is_log_valid(io) and io.exists("/dirty") and not io.exists("/finished"):
        save_log(io)
def check(io):
    for is_valid in (is_log_valid(io), not io.reached("dirty") or io.read_file("/model") == b"model"):
        if not is_valid:
            fail("damaged")
END
sed 's/CONDITION/False/' template.star >job.star
crashcut check --quiet job.star --witness-directory witnesses >/dev/null 2>&1
[ $? = 1 ] && crashcut accept witnesses/*.witness --reason test >risks.txt || exit 2
crashcut check --quiet job.star --accepted-risks risks.txt >/dev/null 2>&1 || exit 2
for condition in 'io.exists("/finished")' 'not io.exists("/finished")'; do
	sed "s|CONDITION|$condition|" template.star >job.star
	crashcut check --quiet job.star --accepted-risks risks.txt >/dev/null 2>&1 && { echo "BUG: accepted if $condition"; exit 1; }
done
exit 0
