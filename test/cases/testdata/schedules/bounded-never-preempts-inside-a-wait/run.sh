#!/bin/bash
# Bug: BOUNDED up to 1 preemption, although one preemption between the two reads of a poll shows the bug
source "$(dirname "$0")/../compare_with_control.sh"
