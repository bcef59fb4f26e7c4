#!/bin/bash
# Bug: Earlier copies of both metadata servers are accepted without `recover`, and the hole of a new file shows another file's data
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"

# run_scenario NAME... starts those servers on copies from an earlier clean stop, and sets result.
run_scenario() {
	create_cluster ext4-ordered
	run_job prepare.star || fail_setup "prepare.star failed"
	stop_servers TERM {0..11}
	rm -rf copies && cp -a disks copies || fail_setup "cp failed"
	start_servers {0..11}
	run_job first.star || fail_setup "first.star failed"
	stop_servers TERM {0..11}
	for name; do rm -rf "disks/$name" && mv "copies/$name" disks; done
	start_servers {0..11}
	result=$(run_job second.star 2>&1)
}

run_scenario
[ "$result" = 'has a hole ["first", "second"]' ] || fail_setup "control: $result"
run_scenario metadata0 metadata1
[[ $result = *"earlier copy"* ]] && report_success "the copies are refused"
[[ $result = has* ]] || fail_setup "second.star: $result"
report_bug "the copies are accepted, and /second $result"
