#!/bin/bash
# Bug: `verify` exits with 3 for a correct fix if another rank wins an unrelated race in its first execution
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
	crashcut verify -q --allow-absent "$(ls witnesses/*.witness | head -1)" --workload "$2" 2>&1 | tail -1
	return "${PIPESTATUS[0]}"
}
cat >old.star <<'X'
ranks = 2
def save_field(io, path):
    file = io.create(path)
    io.write(file, 0, "new")
def claim_output(io, rank):
    io.mkdir("/lock")
    file = io.create("/owner.tmp")
    io.write(file, 0, str(rank))
    io.fsync(file)
    io.rename("/owner.tmp", "/owner")
def run(io, rank):
    save_field(io, "/field.%d" % rank)
    io.attempt(claim_output, io, rank)
def check(io):
    if io.exists("/owner") and int(str(io.read_file("/owner"))) not in range(ranks):
        fail("invalid owner")
    for rank in range(ranks):
        if io.exists("/field.%d" % rank) and io.read_file("/field.%d" % rank) != b"new":
            fail("incomplete field")
X
sed 's|io.create(path)|io.create(path + ".tmp")|; s|0, "new")$|&; io.fsync(file); io.rename(path + ".tmp", path)|' old.star >fixed.star
crashcut check -q fixed.star >/dev/null 2>&1; report_status control "check of the fixed script" $? 0
for name in old fixed; do sed 's/str(rank))/"0")/' $name.star >constant_$name.star; done
verify_change constant_old.star constant_fixed.star; report_status control "each winner writes the same bytes" $? 0
for seed in 1 6; do
	rm -rf witnesses
	crashcut check -q --skip-fix-tests --seed $seed old.star --witness-directory witnesses >/dev/null 2>&1
	crashcut verify -q --allow-absent "$(ls witnesses/*.witness | head -1)" --workload fixed.star 2>&1 | tail -1
	report_status trigger "seed $seed" "${PIPESTATUS[0]}" 0
done
exit $result
