#!/bin/bash
# Bug: A stop-file test in an earlier compute loop hides every later lost wakeup
source "$(dirname "$0")/../compare_with_control.sh"
