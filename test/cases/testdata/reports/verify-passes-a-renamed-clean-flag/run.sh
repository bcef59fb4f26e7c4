#!/bin/bash
# Bug: `verify` exits with 0 for a renamed status if `setup` writes the old one
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
# verify_change OLD_SCRIPT NEW_SCRIPT
verify_change() {
	rm -rf witnesses
	crashcut check -q --skip-fix-tests "$1" --witness-directory witnesses >/dev/null 2>&1
	[ $? = 1 ] || return 9
	crashcut verify -q witnesses/*.witness --workload "$2" 2>&1 | tail -1
	return "${PIPESTATUS[0]}"
}
cat >old.star <<'X'
def save_status(io, status):
    file = io.create("/status.tmp")
    io.write(file, 0, json.encode(status))
    io.fsync(file)
    io.rename("/status.tmp", "/status")
    io.fsync_dir("/")
def write_data(io, step):
    io.write(io.create("/data"), 0, "step %d END" % step)
def setup(io):
    write_data(io, 0)
    save_status(io, {"clean": True})
def run(io, rank):
    save_status(io, {"clean": False})
    write_data(io, 1)
    save_status(io, {"clean": True}) # last
def check(io):
    if json.decode(str(io.read_file("/status"))).get("clean") and not str(io.read_file("/data")).endswith("END"):
        fail("incomplete data")
X
# renamed.star and renamed_everywhere.star do not sync /data.
sed 's/{"clean": True}) # last/{"complete": True})/' old.star >renamed.star
sed 's/{"clean": True}/{"complete": True}/' old.star >renamed_everywhere.star
verify_change old.star renamed_everywhere.star; report_status control "status renamed in setup and run" $? 3
verify_change old.star renamed.star; report_status trigger "status renamed in run" $? 3
cat >steps.star <<'X'
def save(io, status):
    f = io.create("/status.tmp"); io.write(f, 0, json.encode(status)); io.fsync(f); io.rename("/status.tmp", "/status"); io.fsync_dir("/")
def run(io, rank):
    for step in range(3):
        save(io, {"valid": False})
        f = io.create("/data"); io.write(f, 0, "%d END" % step)
        if step == 0: io.fsync(f)
        save(io, {"valid": True})
def check(io):
    if io.exists("/status") and json.decode(str(io.read_file("/status"))).get("valid") and not str(io.read_file("/data")).endswith("END"):
        fail("incomplete")
X
sed 's|save(io, {"valid": True})|save(io, {"valid" if step == 0 else "updated": True})|' steps.star >later_steps.star
verify_change steps.star later_steps.star; report_status trigger "no setup; status renamed after the synced first step" $? 3
exit $result
