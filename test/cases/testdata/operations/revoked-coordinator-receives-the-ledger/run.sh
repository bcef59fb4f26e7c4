#!/bin/sh
# Bug: The leader keeps sending the ledger to a revoked coordinator
# requires: python3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
cd "$(dirname "$0")" || exit 2
exec ../harness/run_scenario.sh 170 scenario.py
