#!/bin/sh
servers="metadata0 metadata1 $(seq -f 'storage%g' 0 9)"

# Usage: run_on_cluster DIRECTORY SCRIPT STATEMENT
# Starts twelve servers on DIRECTORY, and runs STATEMENT, which may call the functions of SCRIPT.
# It then kills them, because the disk calls of a clean stop would add crash states.
run_on_cluster() (
	work=$(mktemp -d) pids='' addresses=''
	trap 'kill -KILL $pids; wait 2>/dev/null; rm -r "$work"' EXIT
	cp "$2" "$work/workload.star"
	printf 'load("workload.star", "check", prepare="setup", execute="run")\ndef run(io, rank):\n    %s\n' "$3" >"$work/main.star"
	export STRIPEFS_KEY_FILE="$work/key"
	mkfifo "$work/address"
	for name in $servers; do
		stripefs serve "$name" "$1/$name" >"$work/address" &
		pids="$pids $!"
		addresses=$addresses${addresses:+,}$(head -n 1 "$work/address")
	done
	stripefs run --servers "$addresses" "$work/main.star"
)
