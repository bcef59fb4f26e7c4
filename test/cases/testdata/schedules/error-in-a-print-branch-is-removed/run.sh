#!/bin/bash
# Bug: A rank error in a branch that only prints is not searched
source "$(dirname "$0")/../compare_with_control.sh"
