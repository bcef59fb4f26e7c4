#!/bin/bash
# Bug: After `recover` has accepted an earlier copy of a metadata server, a new file gets the ID of an existing one, whose removal destroys it
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"

# run_scenario USES_COPY sets result to the damaged files among those that were written after recover.
run_scenario() {
	create_cluster ext4-ordered
	run_job prepare.star || fail_setup "prepare.star failed"
	stop_servers TERM 0
	rm -rf copy && cp -a disks/metadata0 copy || fail_setup "cp failed"
	start_servers 0
	run_job archive.star || fail_setup "archive.star failed"
	stop_servers TERM {0..11}
	if $1; then rm -rf disks/metadata0 && mv copy disks/metadata0; fi
	stripefs recover --accept-earlier-copy disks || fail_setup "recover failed"
	start_servers {0..11}
	run_job writer.star || fail_setup "writer.star failed"
	stop_servers TERM {0..11}
	stripefs recover disks || fail_setup "the second recover failed"
	start_servers {0..11}
	result=$(run_job reader.star 2>&1) || fail_setup "reader.star: $result"
}

run_scenario false
[ "$result" = "[]" ] || fail_setup "control: $result"
run_scenario true
[ "$result" = "[]" ] || report_bug "the unlink of /archive/old destroyed $result, which was created and synced after recover"
report_success "no ID is reused"
