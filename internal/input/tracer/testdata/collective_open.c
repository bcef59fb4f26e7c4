// Usage: mpiexec -n 3 collective_open. The standard does not require MPI_File_open to synchronize the ranks.
#include <mpi.h>
#include <stddef.h>
#include <sys/stat.h>

int main(void) {
	int rank;
	MPI_File file;
	MPI_Init(NULL, NULL);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	if (rank == 2) mkdir("a/open", 0755);
	MPI_File_open(MPI_COMM_WORLD, "log", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
	if (rank == 0) mkdir("b/open", 0755);
	MPI_File_close(&file);
	return MPI_Finalize();
}
