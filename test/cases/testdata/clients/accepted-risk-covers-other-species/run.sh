#!/bin/bash
# The accepted risk of a traced program covers another file whose constant name differs in a digit.
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
unset CRASHCUT_CONFIG
cat >check.star <<'END'
def check(io):
    for name in ["so2.nc", "so4.nc", "dust.nc"]:
        if io.exists("/disk/" + name):
            io.expect("/disk/" + name, 0, "data\n")
END
check_program() {
	rm -rf data && mkdir data
	crashcut trace --server disk=data --checker check.star --output t.trace -- sh -c "cd data; $1" || exit 2
	crashcut check -q t.trace "${@:2}"
}
accepted='echo data >so2.tmp; mv so2.tmp so2.nc'
check_program "$accepted; echo data >so4.tmp; sync so4.tmp; mv so4.tmp so4.nc" --json >baseline.json; [ $? = 1 ] || exit 2
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" t.trace >risks || exit 2
check_program "$accepted; echo data >dust.tmp; mv dust.tmp dust.nc" --accepted-risks risks >/dev/null; [ $? = 1 ] || exit 2
check_program "$accepted; echo data >so4.tmp; mv so4.tmp so4.nc" --accepted-risks risks --baseline baseline.json >report.txt || exit 0
grep -E 'ACCEPTED|Files|application' report.txt
echo "BUG: the new missing sync of so4.nc is accepted"; exit 1
