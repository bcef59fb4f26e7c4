#!/bin/sh
# Bug: `cluster restore` counts the former disk of a member as an intact ledger, and exits with 0 although it omits an acknowledged job
# requires: python3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
exec python3 -B "$(dirname "$0")/scenario.py"
