# Sourced by the cases of this directory. start_cluster passes its arguments to the coordinator.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
export CRASHCUT_CONFIG=$work_directory/cluster/client.json
start_cluster() {
	crashcut cluster up --coordinators 1 --workers 1 --data-directory cluster -- "$@" >cluster.log 2>&1 &
	trap "kill $!; wait; rm -rf '$work_directory'" EXIT
	for _ in $(seq 300); do
		crashcut status >/dev/null 2>&1 && return
		sleep 0.2
	done
	cat cluster.log
	exit 2
}
write_script() { mkdir -p "$(dirname "$1")" && printf 'def run(io, rank):\n    io.mkdir("/a")\n' >"$1"; }
# require_status STATUS ARGUMENT... ends the case as a failed set-up unless crashcut exits with STATUS.
require_status() { crashcut "${@:2}" --quiet --batch night; [ $? = "$1" ] || exit 2; }
# check_batch EXPECTED_STATUS STATUS_OF_THE_BUG
check_batch() {
	crashcut wait --quiet --batch night
	case $? in "$1") exit 0 ;; "$2") exit 1 ;; *) exit 2 ;; esac
}
