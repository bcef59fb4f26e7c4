#!/bin/bash
# An interpreter error on data that recovery has discarded must be a finding, and not an error in the script.
for engine in classes explicit; do
	for model in ext4-writeback posix; do
		report=$(crashcut check --quiet --parallelism 1 --skip-fix-tests --engine $engine --model $model "$(dirname "$0")/counter.star")
		grep -qF 'check raised an error if rename persists before write' <<<"$report" || { echo "$engine, $model: $report"; exit 1; }
	done
done
