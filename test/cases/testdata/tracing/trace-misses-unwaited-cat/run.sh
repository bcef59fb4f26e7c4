#!/usr/bin/env bash
# The sync does not wait for the background writer. A hold finds that for head, but not for a cat that uses copy_file_range.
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

cat >check.sh <<'END'
#!/bin/sh
grep -q saved "$2" || exit 0
[ "$(cat "$1/disk/f")" = new ]
END
chmod +x check.sh
echo new >new
cat >program.sh <<'END'
exec 3>data/f
sync data
"$1" new >&3 &
sleep 0.5
sync data/f
wait
echo saved
END
for writer in head cat; do
	rm -rf data && mkdir data
	timeout 300 crashcut trace --hold-time 2s --server disk=data --checker check.sh --output "$writer.trace" \
		-- bash program.sh "$writer" </dev/null || abort_harness "crashcut trace failed for $writer"
done
run_check head.trace
[ "$exit_status" = 1 ] || abort_harness "the control has exit status $exit_status, expected 1"
run_check cat.trace
case $exit_status in
0) echo "BUG: the job passes, although the sync can precede the write of cat"; exit 1 ;;
1) exit 0 ;;
*) abort_harness "crashcut check has exit status $exit_status" ;;
esac
