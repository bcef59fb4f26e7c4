#!/bin/sh
# Bug: After a restore with omitted blobs, the advised resubmission has no effect in a batch
# requires: python3
exec python3 -B -u "$(dirname "$0")/scenario.py"
