#!/bin/bash
# Usage: run.sh [SEED [COUNT [MINIMUM_PREEMPTIONS]]]
# Random racy scripts must get the verdicts of a brute-force enumeration, and none may be BOUNDED.
# requires: python3
source_directory=$(realpath "$(dirname "$0")") && work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
python3 -B "$source_directory/generate.py" --seed "${1:-1}" --count "${2:-12}" --minimum-preemptions "${3:-0}" \
	--output-directory scripts || exit 2
crashcut check scripts --json --parallelism 2 --skip-fix-tests >reports.jsonl
python3 -B "$source_directory/compare.py" scripts reports.jsonl
