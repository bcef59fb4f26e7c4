#!/bin/bash
# Bug: An earlier copy of metadata0 is accepted after a kill of all servers, and rolls back the intact directory of metadata1
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"

# run_scenario SIGNAL RUNS_RECOVER stops all servers with SIGNAL, and starts metadata0 on a copy from an earlier clean stop.
run_scenario() {
	create_cluster ext4-ordered
	run_job first.star || fail_setup "first.star failed"
	stop_servers TERM 0
	rm -rf copy && cp -a disks/metadata0 copy || fail_setup "cp failed"
	start_servers 0
	run_job second.star || fail_setup "second.star failed"
	stop_servers TERM 1 # A later restart, which both metadata servers see.
	start_servers 1
	[ "$(run_job reader.star 2>&1)" = '["first,second", "first,second"]' ] || fail_setup "the files are not intact before the fault"
	stop_servers "$1" {0..11}
	rm -rf own && mv disks/metadata0 own && mv copy disks/metadata0
	if $2; then stripefs recover --accept-earlier-copy disks || fail_setup "recover failed"; fi
	start_servers {0..11}
	result=$(run_job reader.star 2>&1)
}

run_scenario TERM false
echo "control, clean stop: $result"
[[ $result = *"earlier copy"* ]] || fail_setup "the control does not refuse the copy"
run_scenario KILL true
echo "control, recover: $result"
[ "$result" = '["first", "first,second"]' ] || fail_setup "the control with recover does not keep the file of metadata1"
run_scenario KILL false
echo "kill: $result"
[[ $result = *"stripefs recover"* ]] && report_success "the copy is refused"
[[ $result = '["first", '* ]] || fail_setup "reader.star: $result"

# The operator notices the mistake, and returns to the own directory of metadata0.
stop_servers TERM {0..11}
rm -rf disks/metadata0 && mv own disks/metadata0 && stripefs recover disks || fail_setup "recover failed"
start_servers {0..11}
report_bug "the copy is accepted, and the synced files read as $result; on all 12 own directories after recover: $(run_job reader.star 2>&1)"
