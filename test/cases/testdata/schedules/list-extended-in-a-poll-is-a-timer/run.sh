#!/bin/bash
# Bug: A poll that extends its caller's list with += is taken for a wait that changes nothing
source "$(dirname "$0")/../compare_with_control.sh"
