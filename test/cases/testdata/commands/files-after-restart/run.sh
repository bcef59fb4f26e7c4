#!/bin/bash
# A restart deletes a table that a committed batch needs, so Files must name that table.
report=$(crashcut check --quiet --skip-fix-tests "$SOURCE_DIRECTORY/examples/restarts/slatedb-1625.fail.star")
[ $? = 1 ] || exit 2
grep '^ *Files .*/db/tables/' <<<"$report"
