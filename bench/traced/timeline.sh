#!/usr/bin/env bash
# Submits the traces of a night to three coordinators and one worker per core, prints its timeline, and writes REPORT_FILE.
#
#   bench/traced/timeline.sh TRACE_DIRECTORY ENVIRONMENT REPORT_FILE
#
# PATH has crashcut, stripefs and ENVIRONMENT/bin. TIMEOUT limits the night, and COORDINATOR_FLAGS has further flags.
# Nothing else should run on the machine.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
trace_directory=$(realpath "$1")
environment=$(realpath "$2")
report_path=$(realpath "$3")
WORKER_FLAGS="--sandbox-read $environment"
source "$root/bench/timeline/cluster.sh"
./timeline logs sh -c 'crashcut submit "$1" --batch night --json --quiet --timeout "$2" | tee "$3"' sh "$trace_directory" "${TIMEOUT:-1h}" "$report_path"
