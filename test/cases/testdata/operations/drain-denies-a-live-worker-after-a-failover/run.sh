#!/bin/sh
# Bug: nodes drain denies a live worker during a change of leader
# requires: python3
exec python3 -B -u "$(dirname "$0")/scenario.py"
