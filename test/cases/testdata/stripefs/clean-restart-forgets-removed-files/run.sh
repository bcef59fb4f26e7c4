#!/bin/bash
# Bug: After a clean restart of the cluster, the handle of a removed file reads as empty, and `fsync` acknowledges writes to it
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"

# run_scenario SERVER_INDEX... restarts those servers cleanly after the file of an open handle has been replaced.
run_scenario() {
	create_cluster ext4-ordered
	start_job reader.star reader.log
	wait_until grep -q opened reader.log
	run_job replace.star || fail_setup "replace.star failed"
	stop_servers TERM "$@"
	start_servers "$@"
	run_job continue.star || fail_setup "continue.star failed"
	wait_for_job
	echo "restart of $# servers: $(tail -n +2 reader.log | paste -sd ';')"
}

run_scenario 0 {2..11}
grep -q 'write returned stale' reader.log && ! grep -q 'read returned' reader.log || fail_setup "the control did not get ESTALE"
run_scenario {0..11}
grep -q 'read returned 0 bytes' reader.log && report_bug "after a clean restart, a read of a replaced file succeeds with 0 bytes; both versions have 100000"
grep -q 'fsync returned None' reader.log && report_bug "after a clean restart, fsync acknowledges a write to a deleted file"
report_success "the handle of the replaced file is refused"
