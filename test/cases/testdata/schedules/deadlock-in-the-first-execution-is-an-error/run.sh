#!/bin/bash
# Bug: A deadlock of only some schedules makes the script invalid if the first execution has it
source "$(dirname "$0")/../compare_with_control.sh"
