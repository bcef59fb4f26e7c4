#!/bin/sh
# requires: python3 unshare ip
# The replacements start only while the restored cluster is down.
STARTS_REPLACEMENTS_LATE=1 exec "$SOURCE_DIRECTORY/test/cases/testdata/operations/01-two-abandoned-replacements/run.sh"
