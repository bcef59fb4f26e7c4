// Usage: mpiexec -n 4 forwarding. For each call, one rank creates a/NAME before it, and another one b/NAME after it.
#include <mpi.h>
#include <stddef.h>
#include <sys/stat.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define LENGTH (1 << 16)
#define MECHANISM(NAME, FIRST_RANK, SECOND_RANK, CALL) \
	MPI_Barrier(WORLD);                                \
	if (rank == FIRST_RANK) mkdir("a/" NAME, 0755);    \
	if (rank == SECOND_RANK) usleep(50000);            \
	CALL;                                              \
	if (rank == SECOND_RANK) mkdir("b/" NAME, 0755);

static int sent[4 * LENGTH], received[4 * LENGTH];

int main(void) {
	int rank;
	MPI_Request request;
	MPI_Init(NULL, NULL);
	MPI_Comm_rank(WORLD, &rank);
	MECHANISM("forwarded-broadcast", 2, 3, MPI_Bcast(sent, 1, MPI_INT, 0, WORLD))
	MECHANISM("root-of-broadcast", 2, 0, MPI_Ibcast(sent, LENGTH, MPI_INT, 0, WORLD, &request); MPI_Wait(&request, MPI_STATUS_IGNORE))
	MECHANISM("forwarded-scatter", 2, 3, MPI_Scatter(sent, 1, MPI_INT, received, 1, MPI_INT, 0, WORLD))
	MECHANISM("forwarded-gather", 3, 2, MPI_Gather(sent, LENGTH, MPI_INT, received, LENGTH, MPI_INT, 0, WORLD))
	MECHANISM("forwarded-reduction", 3, 2, MPI_Reduce(sent, received, LENGTH, MPI_INT, MPI_SUM, 0, WORLD))
	MECHANISM("empty-block", 2, 3,
	          MPI_Allgatherv(sent, rank != 2, MPI_INT, received, (int[]){1, 1, 0, 1}, (int[]){0, 1, 2, 3}, MPI_INT, WORLD))
	MECHANISM("scan-of-higher-rank", 3, 2, MPI_Scan(sent, received, 1, MPI_INT, MPI_SUM, WORLD))
	MECHANISM("scan-of-lower-rank", 1, 3, MPI_Scan(sent, received, 1, MPI_INT, MPI_SUM, WORLD))
	return MPI_Finalize();
}
