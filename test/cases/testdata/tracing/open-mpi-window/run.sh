#!/bin/bash
# --stripefs must accept Open MPI ranks that allocate a window.
# requires: cc ompi_info
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mpi_directory=$(dirname "$(command -v ompi_info)")
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_CC=cc
cat >model.c <<'END'
#include <mpi.h>
#include <sys/stat.h>
int main(void) {
	int rank, *memory;
	MPI_Win window;
	MPI_Init(0, 0);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	MPI_Win_allocate(4, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
	mkdir(rank ? "data/b" : "data/a", 0755);
	MPI_Win_free(&window);
	return MPI_Finalize();
}
END
mkdir data && "$mpi_directory/mpicc" -o model model.c || exit 2
crashcut trace --stripefs disk=data --checker /bin/true --output job.trace -- \
	"$mpi_directory/mpirun" --oversubscribe --bind-to none -n 2 ./model 2>log && exit 0
grep 'share the writable memory' log || exit 2
exit 1
