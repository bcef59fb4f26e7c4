#!/bin/bash
# The time of trace does not depend on the checker, which here would never end.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data && printf '#!/bin/sh\nexec sleep 100000\n' >check.sh
timeout 50 crashcut trace --server disk=data --checker check.sh --output job.trace -- sh -c 'echo new >data/f' </dev/null || exit 1
