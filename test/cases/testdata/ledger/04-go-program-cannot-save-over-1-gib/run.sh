#!/bin/bash
# A Go program cannot save over 1 GiB for one rank. Argument: control (1,000 MiB).
# requires: unshare ip go
# The private namespaces hold the ports, and end all nodes with the script.
if [ $$ != 1 ]; then
	directory=$(mktemp -d) && script=$(realpath "$0") || exit 2
	(cd "$directory" && timeout -s KILL 400 unshare -rnpf --mount-proc --kill-child bash "$script" "$@")
	status=$?
	rm -rf "$directory"
	case $status in 10) exit 0 ;; 11) exit 1 ;; *) exit 2 ;; esac
fi
set -eu
ip link set lo up
go build -C "$SOURCE_DIRECTORY" -o "$PWD/program" "$(dirname "$0")/main.go"
port=24000 servers= mebibyte_count=${MEBIBYTE_COUNT:-1100}
[ "${1:-}" = control ] && mebibyte_count=1000
for name in metadata{0,1} storage{0..9}; do
	stripefs serve $name $name --listen 127.0.0.1:$port >/dev/null &
	until (: <>/dev/tcp/127.0.0.1/$port) 2>/dev/null; do sleep 0.05; done
	servers+=${servers:+,}127.0.0.1:$((port++))
done
stripefs run --servers $servers -- ./program $mebibyte_count 2>run.log && exit 10
cat run.log
grep -qE 'bytes for one storage server|exceeds the limit' run.log && exit 11
