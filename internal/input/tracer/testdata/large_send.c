// Usage: mpiexec -n 3 large_send. The standard lets MPI_Send return before the receive has begun.
#include <mpi.h>
#include <stddef.h>
#include <sys/stat.h>

static char message[1 << 22];

int main(void) {
	int rank;
	MPI_Init(NULL, NULL);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	if (rank == 2) {
		mkdir("a/send", 0755);
		MPI_Recv(message, sizeof message, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
	} else if (rank == 0) {
		MPI_Send(message, sizeof message, MPI_CHAR, 2, 0, MPI_COMM_WORLD);
		mkdir("b/send", 0755);
	}
	return MPI_Finalize();
}
