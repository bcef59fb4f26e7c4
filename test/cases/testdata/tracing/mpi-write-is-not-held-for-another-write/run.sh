#!/bin/bash
# A missing barrier between two writes of the same bytes must fail.
# requires: mpiexec cc
work_directory=$(mktemp -d); trap 'rm -rf "$work_directory"' EXIT; cd "$work_directory" || exit 2
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
mpi=$(dirname "$(dirname "$(command -v mpiexec)")")
cat >model.c <<'E'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argument_count, char **arguments) {
	int rank;
	MPI_Init(&argument_count, &arguments);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	int descriptor = open("data/f", O_RDWR), value = 0;
	if (rank == 0) pwrite(descriptor, "---", 3, 0); // Fill values, as netCDF writes them.
	if (strcmp(arguments[1], "correct") == 0) MPI_Barrier(MPI_COMM_WORLD);
	if (rank == 1) usleep(300000), pwrite(descriptor, "new", 3, 0); // The data, after a computation.
	if (strcmp(arguments[1], "allreduce") == 0) MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
	else MPI_Barrier(MPI_COMM_WORLD);
	if (rank == 0) fsync(descriptor), puts("saved"), fflush(stdout);
	return MPI_Finalize();
}
E
cc -w model.c -o model -I"$mpi/include" -L"$mpi/lib" -lmpi -Wl,-rpath,"$mpi/lib" || exit 2
cat >check.sh <<'E'
#!/bin/sh
! grep -q saved "$2" || [ "$(cat "$1/disk/f")" = new ]
E
chmod +x check.sh
check_program() {
	rm -rf data; mkdir data; printf old >data/f
	timeout 200 crashcut trace --server disk=data --checker check.sh -o job.trace -- "$mpi/bin/mpiexec" -n 2 ./model "$1" </dev/null >/dev/null 2>&1 || return 9
	timeout 100 crashcut check -q job.trace | grep -E '^(PASSED|BOUNDED|FAILED|ERROR)|Execution'; return "${PIPESTATUS[0]}"
}
check_program correct; report_status control "barrier between the two writes" $? 0
check_program allreduce; report_status control "no barrier between them, MPI_Allreduce after them" $? 1
check_program barrier; report_status trigger "no barrier between them, MPI_Barrier after them" $? 1
exit $result
