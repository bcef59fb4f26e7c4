#!/bin/sh
# Bug: `cluster renew` from root's cron makes the credential unreadable for its node, which silently expires
# requires: root
# Needs root, because the worker runs as another user. Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
fail_setup() { echo "HARNESS FAILURE: $1"; exit 2; }
[ "$(id -u)" = 0 ] || fail_setup "this script needs root"
if [ $$ != 1 ]; then
	WORK_DIRECTORY=$(mktemp -d) || exit 2
	trap 'rm -rf "$WORK_DIRECTORY"' EXIT
	WORK_DIRECTORY=$WORK_DIRECTORY timeout -s KILL 120 unshare --net --pid --fork --mount-proc --kill-child sh "$0"
	exit
fi
cd "$WORK_DIRECTORY" && chmod 755 . && cp "$(command -v crashcut)" . || exit 2
python3 -c 'import fcntl, socket, struct; fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH14x", b"lo", 0x41))' || fail_setup "no loopback interface"
./crashcut cluster init --coordinators 127.0.0.1:22001 --output-directory credentials >/dev/null || fail_setup "cluster init failed"
./crashcut coordinator --credentials credentials/coordinator.json --data-directory coordinator --address 127.0.0.1:22001 2>coordinator.log &

# Usage: start_worker NAME USER_ID. The credential is readable only by that user, as the manual requires.
start_worker() {
	mkdir "$1"
	./crashcut cluster issue "$1" --role worker --lifetime 6s --authority credentials/authority.json --output "$1/worker.json" >/dev/null
	chown -R "$2" "$1"
	(
		setpriv --reuid "$2" ./crashcut worker --credentials "$1/worker.json" --name "$1" --data-directory "$1/cache" --scratch-directory "$1" \
			--slots 1 --disable-sandbox 2>"$1.log"
		echo $? >"$1.status"
	) &
}
start_worker control 0
start_worker service 65534
sleep 2
[ "$(./crashcut nodes --config credentials/client.json | grep -c ' active ')" = 2 ] || fail_setup "the workers have not registered: $(cat service.log)"
for _ in 1 2 3 4 5 6 7 8; do
	./crashcut cluster renew control/worker.json service/worker.json --authority credentials/authority.json || fail_setup "renew failed"
	sleep 2
done
[ ! -e control.status ] || fail_setup "the control's worker has exited"
stat -c '%n: owner %u, mode %a' service/worker.json
if [ -e service.status ]; then
	tail -n 1 service.log
	echo "BUG: each renew exits with 0, but the worker of another user cannot read the new file, and exits with $(cat service.status) at the first expiry"
	exit 1
fi
echo "CORRECT: the worker has adopted each renewal"
