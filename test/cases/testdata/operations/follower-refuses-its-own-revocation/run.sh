#!/bin/sh
# Bug: A follower refuses the revocation of its own credential, and claims to be the leader
# requires: python3
exec python3 -B -u "$(dirname "$0")/scenario.py"
