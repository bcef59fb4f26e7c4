#!/bin/bash
# A line that a filter selects and changes must count as printed when its source writes it.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data && touch data/file
printf 'def check(io):\n    if io.reached("rank:saved"):\n        io.expect("/disk/file", 0, b"x")\n' >check.star
crashcut trace --stripefs disk=data --checker check.star --output job.trace -- \
	sh -c '{ echo stored; echo x >data/file; sync data/file; echo end; } | { sleep 3; sed -n s/stored/rank:saved/p; }' || exit 2
crashcut check --quiet job.trace
case $? in 1) exit 0 ;; 0) exit 1 ;; *) exit 2 ;; esac
