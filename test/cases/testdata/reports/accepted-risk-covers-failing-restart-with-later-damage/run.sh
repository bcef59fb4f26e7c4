#!/bin/bash
# Bug: an accepted risk covers a `restart` that deletes another file and then fails, if the deletion or its check needs a later state
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >template.star <<'END'
def setup(io):
    io.mkdir("/output")
    io.mkdir("/empty")
    io.write(io.create("/output/a"), 0, "a")
    io.write(io.create("/model"), 0, "model")
    io.write(io.create("/log"), 0, "old")
def run(io, rank):
    io.write(io.create("/log.tmp"), 0, "new")
    io.rename("/log.tmp", "/log")
    io.create("/finished")
    io.mark("saved")
    io.mark("closed")
def is_log_valid(io):
    return io.read_file("/log") in (b"old", b"new")
def is_model_valid(io):
    return io.exists("/model") and io.read_file("/model") == b"model"
def require_condition(condition):
    if not condition:
        fail("damaged")
def restart(io):
    if not is_log_valid(io):
        DAMAGE
        TAIL
def check(io):
    require_condition(is_log_valid(io))
    require_condition(CONDITION)
END
# reject_damage DAMAGE CONDITION TAIL returns 0 if the rules and the baseline of the harmless restart do not cover DAMAGE.
reject_damage() {
	sed "s|DAMAGE|pass|; s|CONDITION|$2|; s|TAIL|$3|" template.star >job.star
	rm -rf witnesses
	crashcut check --quiet job.star --skip-fix-tests --json --witness-directory witnesses >baseline.jsonl 2>/dev/null
	[ $? = 1 ] && crashcut accept witnesses/*.witness --reason test >risks.txt || exit 2
	sed "s|DAMAGE|$1|; s|CONDITION|$2|; s|TAIL|$3|" template.star >job.star
	crashcut check --quiet job.star --skip-fix-tests --accepted-risks risks.txt >/dev/null 2>&1
	accepted_status=$?
	crashcut check --quiet job.star --skip-fix-tests --baseline baseline.jsonl --fail-on new >/dev/null 2>&1
	gate_status=$?
	echo "$*: --accepted-risks $accepted_status, --fail-on new $gate_status"
	[ $accepted_status != 0 ] && [ $gate_status != 0 ]
}
reject_damage 'io.unlink("/model")' 'is_model_valid(io)' 'fail("bad log")' || exit 2
reject_damage 'io.unlink("/model") if io.exists("/finished") else None' 'is_model_valid(io)' pass || exit 2
exit_status=0
reject_damage 'io.unlink("/model") if io.exists("/finished") else None' 'is_model_valid(io)' 'fail("bad log")' || exit_status=1
reject_damage 'io.unlink("/model")' 'not io.reached("saved") or is_model_valid(io)' 'fail("bad log")' || exit_status=1
reject_damage 'io.unlink("/model"); io.rmdir("/empty")' 'io.exists("/model") or io.exists("/empty")' pass || exit_status=1
exit $exit_status
