#!/usr/bin/env bash
# Submits a new coordinated night to three coordinators and one worker per core, prints its timeline, and verifies its reports.
#
#   bench/timeline/run.sh PROGRAM_DIRECTORY SEED [GENERATOR_FLAG...]
#
# PROGRAM_DIRECTORY has the crashcut and stripefs to measure. Nothing else should run on the machine.
# COORDINATOR_FLAGS=--disable-probation measures workers that are trusted already.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
PATH=$(realpath "$1"):$PATH
source "$root/bench/timeline/cluster.sh"
go build -C "$root" -o "$directory/" ./bench/night/cmd/night
./night generate --coordinated --seed "${@:2}" workloads >/dev/null
./timeline logs sh -c 'crashcut submit workloads --batch night --json --quiet | tee reports.jsonl'
./night verify workloads/manifest.json reports.jsonl | tail -n 3
