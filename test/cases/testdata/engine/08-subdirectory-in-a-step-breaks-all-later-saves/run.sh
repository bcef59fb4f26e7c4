#!/bin/bash
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
cd "$(dirname "$0")" || exit 2
timeout 300 crashcut check --quiet -j 3 control.star || exit 2
timeout 300 crashcut check --quiet -j 3 workload.star
case $? in
    0) exit 0 ;;
    1) echo "BUG: Save returns an error for a step that it has committed"; exit 1 ;;
    *) exit 2 ;;
esac
