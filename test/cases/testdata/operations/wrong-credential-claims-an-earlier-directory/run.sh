#!/bin/sh
# Bug: One start with a wrong credential binds an earlier release's directory to the wrong cluster
# requires: python3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
cd "$(dirname "$0")" || exit 2
exec ../harness/run_scenario.sh 100 scenario.py 71c2008
