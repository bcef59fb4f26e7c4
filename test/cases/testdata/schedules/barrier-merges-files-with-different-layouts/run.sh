#!/bin/bash
# Bug: Schedules merge at a barrier although a file has different layouts in them
source "$(dirname "$0")/../compare_with_control.sh"
