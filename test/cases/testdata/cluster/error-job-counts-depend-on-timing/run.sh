#!/bin/sh
# Bug: The final counts of a job that ends in `error` differ between reruns
# requires: python3 unshare ip nft
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
directory=$(cd "$(dirname "$0")" && pwd)
exec "$directory/launch.sh" 540 "$directory/scenario.py"
