#!/bin/bash
# Bug: A missing barrier is PASSED if one function makes the same read from two call depths
source "$(dirname "$0")/../compare_with_control.sh"
