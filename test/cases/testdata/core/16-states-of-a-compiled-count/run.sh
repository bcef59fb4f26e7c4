#!/bin/bash
# states must list a job whose count needs another method than the default. Each listing takes about 3 s.
for verdict in passed failed; do
    listing=$(timeout --kill-after 5 240 crashcut states --parallelism 1 --executions 1 --skip-fix-tests --verdict "$verdict" \
        --offset 1234567890123456789012345678901234 --limit 3 "$(dirname "$0")/workload.star") || exit 1
    [ "$(grep -c '^state ' <<<"$listing")" = 3 ] || exit 1
done
