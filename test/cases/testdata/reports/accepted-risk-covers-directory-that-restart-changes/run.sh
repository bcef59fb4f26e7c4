#!/bin/bash
# Bug: An accepted risk covers a `restart` that removes a required directory, or leaves a lock directory
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >template.star <<'END'
def setup(io):
    io.mkdir("/output")
    io.write(io.create("/model"), 0, "model")
    io.write(io.create("/log"), 0, "old")
def run(io, rank):
    io.write(io.create("/log.tmp"), 0, "new")
    io.rename("/log.tmp", "/log")
    io.create("/finished")
    io.mark("saved")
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
def check(io):
    require_condition(is_log_valid(io))
    require_condition(CONDITION)
END
# reject_damage DAMAGE CONDITION returns 0 if the rules and the baseline of the harmless restart do not cover DAMAGE.
reject_damage() {
	sed "s|DAMAGE|pass|; s|CONDITION|$2|" template.star >job.star
	rm -rf witnesses
	crashcut check --quiet job.star --skip-fix-tests --json --witness-directory witnesses >baseline.jsonl 2>/dev/null
	[ $? = 1 ] && crashcut accept witnesses/*.witness --reason test >risks.txt || finish_test 2 "SETUP: no rules"
	sed "s|DAMAGE|$1|; s|CONDITION|$2|" template.star >job.star
	crashcut check --quiet job.star --skip-fix-tests --accepted-risks risks.txt >/dev/null 2>&1
	accepted_status=$?
	crashcut check --quiet job.star --skip-fix-tests --baseline baseline.jsonl --fail-on new >/dev/null 2>&1
	gate_status=$?
	echo "$1 with $2: --accepted-risks $accepted_status, --fail-on new $gate_status"
	rm -rf witnesses && crashcut check --quiet job.star --skip-fix-tests --witness-directory witnesses >/dev/null 2>&1
	crashcut accept witnesses/*.witness --reason test >risks.txt &&
		crashcut check --quiet job.star --skip-fix-tests --accepted-risks risks.txt --seed 7 >/dev/null 2>&1 || finish_test 1 "BUG: its own rules do not accept $1"
	[ $accepted_status != 0 ] && [ $gate_status != 0 ]
}
reject_damage 'io.unlink("/model")' 'is_model_valid(io)' || finish_test 2 "CONTROL failed"
exit_status=0
reject_damage 'io.rmdir("/output")' 'io.exists("/output")' || exit_status=1
reject_damage 'io.mkdir("/lock")' 'not io.exists("/lock")' || exit_status=1
exit $exit_status
