#!/bin/bash
# Bug: After an attempted mkdir that several ranks make, a count of the parent's listing misses its race
source "$(dirname "$0")/../compare_with_control.sh"
