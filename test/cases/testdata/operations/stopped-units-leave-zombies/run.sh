#!/bin/sh
# Bug: A worker that is process 1 of a container keeps zombies for each stopped unit
# requires: python3 unshare root
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
exec python3 -B "$(dirname "$0")/scenario.py"
