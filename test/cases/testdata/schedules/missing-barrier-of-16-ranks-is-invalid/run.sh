#!/bin/bash
# Bug: A missing barrier is a finding with 4 ranks, and an invalid script with 16
source "$(dirname "$0")/../compare_with_control.sh"
