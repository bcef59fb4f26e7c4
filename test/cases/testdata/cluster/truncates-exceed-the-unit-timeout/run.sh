#!/bin/sh
# Bug: 1,000 calls that overwrite and truncate one file have no verdict on the cluster
# requires: python3 unshare ip nft
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
directory=$(cd "$(dirname "$0")" && pwd)
exec "$directory/launch.sh" 560 "$directory/scenario.py"
