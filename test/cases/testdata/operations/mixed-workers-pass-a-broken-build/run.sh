#!/bin/sh
# Bug: During the rolling upgrade from f3f1928, a broken build is PASSED
# requires: python3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
cd "$(dirname "$0")" || exit 2
ORIGINAL_GO_CACHE=$(go env GOCACHE) exec ../harness/run_scenario.sh 150 scenario.py f3f1928
