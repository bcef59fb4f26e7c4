#!/bin/bash
# Bug: The code after a timeout is never searched if a global flag guards the fail
source "$(dirname "$0")/../compare_with_control.sh"
