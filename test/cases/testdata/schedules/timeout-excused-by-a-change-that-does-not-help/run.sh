#!/bin/bash
# Bug: A wait that no limit can end is PASSED if any path below the polled one changes
source "$(dirname "$0")/../compare_with_control.sh"
