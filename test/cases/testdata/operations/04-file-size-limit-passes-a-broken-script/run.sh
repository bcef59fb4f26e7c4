#!/bin/bash
# A worker with a file size limit passes a broken script, and later jobs reuse that pass. Argument: control.
# requires: unshare ip prlimit
# The private namespaces hold the ports, and end all nodes with the script.
if [ $$ != 1 ]; then
	directory=$(mktemp -d) && script=$(realpath "$0") || exit 2
	(cd "$directory" && timeout -s KILL 240 unshare -rnpf --mount-proc --kill-child bash "$script" "$@")
	status=$?
	rm -rf "$directory"
	case $status in 10) exit 0 ;; 11) exit 1 ;; *) exit 2 ;; esac
fi
set -eu
ip link set lo up
export CRASHCUT_CONFIG=$PWD/credentials/client.json
crashcut cluster init --coordinators 127.0.0.1:21000 --output-directory credentials >/dev/null
crashcut coordinator --credentials credentials/coordinator.json --data-directory coordinator --address 127.0.0.1:21000 2>coordinator.log &
start_worker() { # NUMBER [COMMAND_PREFIX...]
	mkdir -p "scratch$1"
	"${@:2}" crashcut worker --credentials credentials/worker.json --data-directory "worker$1" --name "worker$1" \
		--address "127.0.0.1:2100$1" --slots 1 --scratch-directory "scratch$1" 2>>"worker$1.log" &
	until crashcut nodes | grep -q "^worker$1 .* active"; do sleep 0.1; done
}
cat >job.star <<'END'
def run(io, rank):
    file = io.create("/file.tmp", stripe_count=1)
    error = io.attempt(lambda: io.write(file, 200 << 20, "data"))
    io.close(file)
    if error == None:
        io.rename("/file.tmp", "/file")  # The fsync is missing.

def check(io):
    if io.exists("/file") and io.read_file("/file", 200 << 20, 4) != b"data":
        fail("/file is incomplete")
END
crashcut check --quiet job.star | grep ^FAILED
if [ "${1:-}" = control ]; then start_worker 1; else start_worker 1 prlimit --fsize=$((100 << 20)); fi
worker_pid=$!
crashcut submit --quiet --timeout 20s job.star || true
kill $worker_pid && wait $worker_pid
start_worker 2
status=0
crashcut submit --quiet job.star || status=$?
case $status in 0) exit 11 ;; 1) exit 10 ;; esac
