#!/bin/bash
# Bug: A build that refuses a call of `restart` has the status 0 if the job has an unrelated accepted risk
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

cat base.star - >job.star <<'END'
    file = io.create("/log")
    io.write(file, 0, "end")
    # SYNC
    io.create("/done")
def check(io):
    if io.exists("/done"):
        io.expect("/log", 0, "end")
END
cat >risks.txt <<'END'
file /log may be damaged 2099-01-01 test
write /log at 0 before create /done 2099-01-01 test
END
check_script --accepted-risks risks.txt job.star || exit 2
sed 's/# SYNC/io.fsync(file)/' job.star >synced.star
check_script --target ./changed synced.star
[ $? = 1 ] && grep -q 'restart failed' report.txt || exit 2
check_script --target ./changed --accepted-risks risks.txt job.star || exit 0
echo "BUG: status 0: $(grep -m1 -E '^[A-Z]{5,} ' report.txt)"
exit 1
