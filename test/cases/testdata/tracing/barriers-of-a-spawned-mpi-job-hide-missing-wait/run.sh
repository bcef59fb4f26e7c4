#!/bin/bash
# The barriers of two different MPI_COMM_WORLDs must not count as an ordering between a job and the job that it has spawned.
# requires: cc mpicc mpiexec
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'kill $process_ids 2>/dev/null; wait; cd / && rm -rf "$work_directory"' EXIT
export MPICH_CC=cc OMPI_CC=cc OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 HYDRA_IFACE=lo OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,sm,tcp
export OMPI_MCA_btl_tcp_if_include=lo PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe PRTE_MCA_hwloc_default_binding_policy=none
cat >model.c <<'E'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argument_count, char **arguments) {
	MPI_Comm peers;
	int token = 0;
	MPI_Init(&argument_count, &arguments);
	MPI_Comm_get_parent(&peers);
	if (peers == MPI_COMM_NULL) { // The model starts its I/O server.
		MPI_Comm_spawn(arguments[0], arguments + 1, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peers, MPI_ERRCODES_IGNORE);
		MPI_Recv(&token, 1, MPI_INT, 0, 0, peers, MPI_STATUS_IGNORE);
		usleep(400000);
		if (strcmp(arguments[1], "barrier") == 0) MPI_Barrier(MPI_COMM_WORLD); // This does not include the I/O server.
		puts("saved");
	} else {
		int descriptor = open("data/field", O_WRONLY);
		if (write(descriptor, "new", 3) != 3) return 1;
		MPI_Send(&token, 1, MPI_INT, 0, 0, peers); // The bug: the acknowledgment precedes the sync.
		fsync(descriptor);
	}
	return MPI_Finalize();
}
E
cat >check.star <<'E'
def check(io):
    if io.reached("saved") and io.read_file("/disk/field") != b"new":
        fail("the saved field is lost")
E
mpicc model.c -o model || finish_test 2 "SETUP: mpicc failed"
check_mode() {
	rm -rf data && mkdir data && printf old >data/field && sync data/field
	timeout 250 crashcut trace --server disk=data --checker check.star --output "$1.trace" -- mpiexec -n 1 ./model "$1" >trace.log 2>&1 ||
		finish_test 2 "SETUP: $(cat trace.log)"
	crashcut check --quiet "$1.trace" >check.log 2>&1
	status=$?
	grep -E '^[A-Z]+ |MPI|rerun' check.log
	return $status
}
check_mode plain
[ $? = 1 ] || finish_test 2 "CONTROL: the missing wait is not found without the barrier"
check_mode barrier && finish_test 1 "BUG: a barrier of the model alone hides its missing wait for the I/O server"
finish_test 0 "OK"
