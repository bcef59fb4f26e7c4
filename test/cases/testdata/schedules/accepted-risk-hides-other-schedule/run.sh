#!/usr/bin/env bash
# A rule for the write at offset 4096 also accepts the loss of the write at offset 0, which only another schedule has.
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
ranks = 2
def setup(io):
    io.close(io.create("/f"))
def run(io, rank):
    if rank == 1:
        for name in ["/a", "/b", "/c", "/d"]:
            io.mkdir(name)
        return
    f = io.open("/f")
    is_overtaken = not io.exists("/a") and io.exists("/c") and not io.exists("/d")
    offsets = [4096, 0] if is_overtaken else [0, 4096]
    io.write(f, offsets[0], "data")
    io.fsync(f)
    io.write(f, offsets[1], "data")
    io.mark("saved")
def check(io):
    if io.reached("saved"):
        for offset in [0, 4096]:
            io.expect("/f", offset, "data")
END
echo 'write /f at 4096 before mark "saved" 2099-01-01 The second record is optional.' >risks.txt
sed 's/in \[0, 4096\]/in [0]/' job.star >control.star
run_check control.star --accepted-risks risks.txt
[ "$exit_status" = 1 ] || abort_harness "the control has exit status $exit_status, expected 1"
run_check job.star --accepted-risks risks.txt --require-complete
case $exit_status in
0) echo "BUG: the job is ACCEPTED, although it is FAILED with a subset of its assertions"; exit 1 ;;
1 | 3) exit 0 ;;
*) abort_harness "crashcut check has exit status $exit_status" ;;
esac
