#!/bin/bash
# Usage: require_verdict.sh SCRIPT [FLAG...]
# Exits with 1 unless the job ends by itself within TIME_LIMIT seconds. A known bug must need at least 30 times as long,
# so that no machine is fast enough to change the result.
script=$(realpath "$1") && work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
timeout --kill-after 30 "${TIME_LIMIT:-10}" crashcut check --quiet --parallelism 1 --skip-fix-tests "$script" "${@:2}"
case $? in
    0 | 1 | 3) exit 0 ;;
    124 | 137) exit 1 ;;
    *) exit 2 ;;
esac
