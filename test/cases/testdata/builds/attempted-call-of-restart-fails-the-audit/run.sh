#!/bin/bash
# Bug: A build that refuses an attempted call of `restart` gives `ERROR: audit failed`, and no finding
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
# requires: go

mkdir source && (cd "${SOURCE_DIRECTORY:?}" && cp -r go.mod go.sum checkpoint cmd internal sdk stripefs "$work_directory/source") && chmod -R u+w source || exit 2
# The changed build refuses a truncate to 333 bytes.
sed -i 's/^func (c \*Client) Truncate(.*size int64) error {$/& if size == 333 { return checkRange(-1, 0) }/' source/stripefs/client_data.go
grep -q 'size == 333' source/stripefs/client_data.go || exit 2
(cd source && go build -trimpath -buildvcs=false -o ../changed ./cmd/stripefs) || exit 2
check_script() { crashcut check --quiet --skip-fix-tests "$@" >report.txt 2>&1; }
cat >base.star <<'END'
def restart(io):
    if io.exists("/stage"):
        io.truncate(io.open("/stage"), 333)
def run(io, rank):
    for index in range(30):
        io.write(io.create("/part%d" % index), 0, "x" * 9000)
        if index == 5:
            io.create("/stage")
            io.unlink("/stage")
END

cat >>base.star <<'END'
def check(io):
    if io.exists("/stage") and io.size("/stage") != 333:
        fail("restart has not repaired /stage")
END
sed 's/io.truncate(/io.attempt(io.truncate, /' base.star >job.star
check_script job.star || exit 2
check_script --target ./changed base.star
[ $? = 1 ] || exit 2
check_script --target ./changed job.star
status=$?
[ $status = 1 ] && exit 0
echo "BUG: status $status, expected 1: $(grep -m1 Reason report.txt | cut -c1-120)"
exit 1
