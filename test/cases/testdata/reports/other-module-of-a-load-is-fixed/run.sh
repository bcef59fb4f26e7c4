#!/bin/bash
# The hash of a check omits the module of a load, so a weakened check makes an unchanged bug fixed.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
echo 'def validate(io, path): io.expect(path, 0, "data")' >strict.star
echo 'def validate(io, path): io.exists(path)' >lax.star
# write_job MODULE_OF_STATE [EXTRA_STATEMENT]
write_job() {
	cat >job.star <<END
load("lax.star", validate_log = "validate")
load("strict.star", validate_index = "validate")
load("$1", validate_state = "validate")
def run(io, rank):
    for path in ["/index", "/log", "/state"]:
        file = io.create(path)
        io.write(file, 0, "data")
        if path == "/index":
            io.fsync(file)
    io.fsync_dir("/")
    ${2:-}
    io.mark("saved")
def check(io):
    if io.reached("saved"):
        validate_log(io, "/log")
        validate_index(io, "/index")
        validate_state(io, "/state")
END
}
verify_job() { crashcut verify --quiet witnesses/*.witness --workload job.star >verify.txt 2>&1; }
write_job strict.star
crashcut check --quiet --witness-directory witnesses job.star >/dev/null 2>&1
[ $? = 1 ] || exit 2
write_job strict.star 'io.barrier()' # Control: the barrier fixes nothing.
verify_job
[ $? = 1 ] || exit 2
write_job lax.star 'io.barrier()'
verify_job
status=$?
[ $status = 3 ] || { echo "BUG: status $status, although only the check is weaker: $(tail -1 verify.txt)"; exit 1; }
