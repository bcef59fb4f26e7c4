#!/usr/bin/env bash
# A rule for the write of restart at offset 0 also accepts the loss of the write at offset 4096 after another first crash.
set -u
abort_harness() { echo "HARNESS FAILURE: $1"; exit 2; }
work_directory=$(mktemp -d) || abort_harness "mktemp failed"
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || abort_harness "cannot enter $work_directory"

# run_check ARGUMENT... prints the start of the report and sets exit_status.
run_check() {
	timeout 300 crashcut check -j 2 --quiet --skip-fix-tests "$@" >report.txt 2>&1
	exit_status=$?
	grep -v '^target: ' report.txt | head -n 3 | cut -c 1-200
}

cat >job.star <<'END'
def setup(io):
    io.close(io.create("/f"))
def run(io, rank):
    io.mkdir("/busy")
    io.rmdir("/busy")
def restart(io):
    if io.exists("/done"):
        return
    f = io.open("/f")
    offsets = [4096, 0] if io.exists("/busy") else [0, 4096]
    io.write(f, offsets[0], "data")
    io.fsync(f)
    io.write(f, offsets[1], "data")
    io.mkdir("/done")
def check(io):
    for offset in [0, 4096]:
        io.expect("/f", offset, "data")
END
for offset in 0 4096; do
	cat >risks.txt <<END
restart: file /f may be damaged 2099-01-01 One record is optional.
restart: write /f at $offset before mkdir /done 2099-01-01 One record is optional.
END
	run_check job.star --accepted-risks risks.txt
	case $exit_status in
	0) echo "BUG: the rule for offset $offset accepts both losses"; exit 1 ;;
	1 | 3) ;;
	*) abort_harness "crashcut check has exit status $exit_status" ;;
	esac
done
