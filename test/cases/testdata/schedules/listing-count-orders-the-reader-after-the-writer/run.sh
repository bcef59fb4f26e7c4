#!/bin/bash
# Bug: A test of a listing's length is ordered after changes that it does not need, which hides its crashes
source "$(dirname "$0")/../compare_with_control.sh"
