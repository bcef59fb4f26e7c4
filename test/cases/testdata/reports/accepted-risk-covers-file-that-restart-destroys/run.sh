#!/bin/bash
# Bug: the accepted risk of one file covers a `restart` that destroys another, after one or two crashes
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >template.star <<'END'
def setup(io):
    io.write(io.create("/model"), 0, "model")
    io.write(io.create("/log"), 0, "old")
def save_log(io):
    io.write(io.create("/log.tmp"), 0, "new")
    io.rename("/log.tmp", "/log")
def is_log_valid(io):
    return io.read_file("/log") in (b"old", b"new")
def is_model_valid(io):
    return io.exists("/model") and io.read_file("/model") == b"model"
def run(io, rank):
    if CRASH_COUNT == 1:
        save_log(io)
    else:
        io.create("/dirty")
def restart(io):
    if not is_log_valid(io):
        DAMAGE
    elif io.exists("/dirty"):
        save_log(io)
def require_condition(condition):
    if not condition:
        fail("damaged")
def check_helper(io):
    require_condition(is_log_valid(io))
    require_condition(is_model_valid(io))
def check_lines(io):
    if not is_log_valid(io):
        fail("log")
    if not is_model_valid(io):
        fail("model")
def check_disjunction(io):
    require_condition(is_log_valid(io) and is_model_valid(io))
def check_list(io):
    require_condition(all([is_log_valid(io), is_model_valid(io)]))
def check_error(io):
    if not is_log_valid(io):
        io.size("/log/missing")
    io.expect("/model", 0, "model")
def check(io):
    check_FORM(io)
END
# write_script DAMAGE
write_script() { sed "s/CRASH_COUNT/$crash_count/; s/FORM/$form/; s|DAMAGE|$1|" template.star >job.star; }
run_check() { crashcut check --quiet job.star "$@" 2>&1; }
status=0
for crash_count in 1 2; do
	for form in helper lines disjunction list error; do
		rm -rf witnesses && write_script pass
		crashcut check --quiet job.star --json --witness-directory witnesses >baseline.jsonl
		[ $? = 1 ] && crashcut accept witnesses/*.witness --reason test >risks.txt || exit 2
		run_check --accepted-risks risks.txt --seed 7 >output.txt || { cat output.txt; exit 2; }
		for damage in 'io.create("/model")' 'io.unlink("/model")'; do
			write_script "$damage"
			run_check --accepted-risks risks.txt | grep -q 'Not accepted.*file /model may be damaged by restart' ||
				{ echo "BUG: $damage is accepted with check_$form and $crash_count crashes"; status=1; }
		done
		run_check --baseline baseline.jsonl --fail-on new >output.txt
		[ $? = 1 ] || { echo "BUG: the loss of /model is not new with check_$form and $crash_count crashes"; status=1; }
		rm -rf witnesses && run_check --witness-directory witnesses >output.txt
		crashcut accept witnesses/*.witness --reason test >risks.txt && run_check --accepted-risks risks.txt >output.txt ||
			{ echo "BUG: the loss of /model cannot be accepted with check_$form and $crash_count crashes"; status=1; }
	done
done
exit $status
