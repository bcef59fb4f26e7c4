#!/bin/bash
# The case unawaited-read-is-not-held, with a read through another hard link.
# requires: python3
SCENARIOS=link exec "$(dirname "$(realpath "$0")")/../unawaited-read-is-not-held/run.sh"
