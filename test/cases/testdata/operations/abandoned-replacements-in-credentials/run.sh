#!/bin/sh
# requires: python3 unshare ip
# The replacements start only while the restored cluster is down, and the coordinators' credential still lists them.
STARTS_REPLACEMENTS_LATE=1 LISTS_REPLACEMENTS=1 exec "$SOURCE_DIRECTORY/test/cases/testdata/operations/01-two-abandoned-replacements/run.sh"
