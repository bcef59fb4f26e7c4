#!/bin/bash
# An accepted risk of a traced program must cover one mistake.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved"):
        for name in io.list_dir("/.final/disk"):
            io.expect("/disk/" + name, 0, io.read_file("/.final/disk/" + name))
END
# trace_job NAME FILE SCRIPT
trace_job() {
	rm -rf data && mkdir data && : >"data/$2" || exit 2
	timeout 300 crashcut trace --stripefs disk=data --checker check.star --output "$1.trace" -- bash -c "$3" >/dev/null 2>&1 || exit 2
}
check_job() {
	timeout 300 crashcut check --quiet --accepted-risks risks "$1.trace" | grep -E '^[A-Z]+ |\[application|Acceptance|Files|Recovered'
	return "${PIPESTATUS[0]}"
}
trace_job trailer so2.nc 'seq 5000 >>data/so2.nc; sync data/so2.nc; echo "# end" >>data/so2.nc; echo saved'
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" trailer.trace >risks || exit 2
check_job trailer || exit 2
trace_job control ch.nc 'seq 5000 >>data/ch.nc; echo saved'
check_job control && exit 2 # Control: another name is not accepted.
bug_count=0
echo "== The same program loses its fsync, so all data is lost."
trace_job trailer so2.nc 'seq 5000 >>data/so2.nc; echo "# end" >>data/so2.nc; echo saved'
check_job trailer && bug_count=$((bug_count + 1))
echo "== Another job, with another program, loses another file."
trace_job sulfate so4.nc 'printf %09000d 1 >>data/so4.nc; echo saved'
check_job sulfate && bug_count=$((bug_count + 1))
[ $bug_count = 0 ] || { echo "BUG: the entry accepts $bug_count other mistakes"; exit 1; }
