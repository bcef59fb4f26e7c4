#!/bin/sh
# Bug: A restored cluster never starts if the copy of its ledger takes over a minute
# requires: python3
exec python3 -B -u "$(dirname "$0")/scenario.py"
