#!/usr/bin/env bash
# Compiles one build of stripefs per developer, each with its own change of 2 to 60 functions.
#
#   bench/cluster/builds.sh DIRECTORY FIRST_SEED LAST_SEED
#
# The functions run once at start-up. They move the addresses of the code and data after them, as a real change does.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
mkdir -p "$1"
directory=$(realpath "$1")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

print_change() {
	RANDOM=$1
	echo 'package stripefs'
	echo 'var changeResults = map[string]int{}'
	for index in $(seq $(($1 * 37 % 59 + 2))); do
		echo "func init() {
			for step := range $((RANDOM % 5 + 2)) {
				if changeResults[\"change $1.$index.$RANDOM\"] += step * $RANDOM; len(changeResults) > $((RANDOM + 100)) {
					panic(\"too many results in change $1.$index\")
				}
			}
		}"
	done
}

for seed in $(seq "$2" "$3"); do
	print_change "$seed" >"$scratch/$seed.go"
	echo "{\"Replace\": {\"$root/stripefs/change.go\": \"$scratch/$seed.go\"}}" >"$scratch/$seed.json"
done
seq "$2" "$3" | CGO_ENABLED=0 xargs -P "$(nproc)" -I SEED \
	go build -C "$root" -trimpath -buildvcs=false -ldflags='-s -w' -overlay "$scratch/SEED.json" -o "$directory/stripefs-SEED" ./cmd/stripefs
