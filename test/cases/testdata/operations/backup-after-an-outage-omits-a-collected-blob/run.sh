#!/bin/sh
# Bug: After a short outage, a backup omits a blob that was only collected, and its job cannot continue
# exclusive
# requires: python3
exec python3 -B -u "$(dirname "$0")/scenario.py"
