#!/bin/bash
# A missing barrier must not be hidden by the waits inside MPI_File_close if the file is opened with MPI_MODE_EXCL.
# requires: cc mpicc mpiexec
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'kill $process_ids 2>/dev/null; wait; cd / && rm -rf "$work_directory"' EXIT
export MPICH_CC=cc OMPI_CC=cc OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 HYDRA_IFACE=lo OMPI_MCA_pml=ob1 OMPI_MCA_btl=self,sm
export PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe PRTE_MCA_hwloc_default_binding_policy=none
cat >model.c <<'E'
#include <mpi.h>
#include <stdio.h>
#include <string.h>
int main(int argument_count, char **arguments) {
	int rank, mode = MPI_MODE_WRONLY | MPI_MODE_CREATE;
	MPI_File file;
	MPI_Init(&argument_count, &arguments);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	if (strcmp(arguments[1], "exclusive") == 0) mode |= MPI_MODE_EXCL;
	if (strcmp(arguments[1], "append") == 0) mode |= MPI_MODE_APPEND;
	if (MPI_File_open(MPI_COMM_WORLD, "data/field", mode, MPI_INFO_NULL, &file) != MPI_SUCCESS) return 1;
	MPI_File_write_at(file, 4096 * rank, "data", 4, MPI_CHAR, MPI_STATUS_IGNORE);
	MPI_File_sync(file);
	MPI_File_close(&file);
	// The bug: no MPI_Barrier precedes this line.
	if (rank == 0) puts("saved");
	return MPI_Finalize();
}
E
cat >check.star <<'E'
def check(io):
    if io.reached("saved") and io.read_file("/disk/field") != io.read_file("/.final/disk/field"):
        fail("the saved field is damaged")
E
mpicc model.c -o model || finish_test 2 "SETUP: mpicc failed"
check_mode() {
	rm -rf data && mkdir data
	crashcut trace --server disk=data --exclude '*.locktest.*' --checker check.star --output "$1.trace" -- mpiexec -n 2 ./model "$1" >trace.log 2>&1 ||
		finish_test 2 "SETUP: $(cat trace.log)"
	crashcut check --quiet "$1.trace" >check.log 2>&1
	status=$?
	grep -E '^[A-Z]+ |MPI' check.log
	return $status
}
check_mode plain
[ $? = 1 ] || finish_test 2 "CONTROL: the missing barrier is not found without MPI_MODE_EXCL"
for mode in exclusive append; do
	check_mode $mode
	[ $? = 1 ] || finish_test 1 "BUG: the missing barrier is not found in mode $mode"
done
finish_test 0 "OK"
