// Usage: mpiexec -n 3 results. Each rank prints a checksum of its receive buffer after each call.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
#define LENGTH 20000
#define CAPACITY (12 * LENGTH)
#define RUN(CALL) fill_buffers(), CALL, print_checksum(__LINE__)
#define RUN_BOTH(NAME, NONBLOCKING_NAME, ...) \
	RUN(MPI_##NAME(__VA_ARGS__, WORLD)), RUN((MPI_##NONBLOCKING_NAME(__VA_ARGS__, WORLD, &request), MPI_Wait(&request, MPI_STATUS_IGNORE)))

static int rank, sent[CAPACITY], received[CAPACITY];

static void fill_buffers(void) {
	for (int index = 0; index < CAPACITY; index++) sent[index] = index * 7 + rank, received[index] = index * 3 - rank;
}

static void print_checksum(int line) {
	static int call_count;
	unsigned checksum = 0;
	memset(sent, 0, sizeof sent); // A message that was not copied would change.
	for (int index = 0; index < CAPACITY; index++) checksum = checksum * 31 + received[index];
	printf("rank %d, call %d, line %d: %u\n", rank, call_count++, line, checksum);
	fflush(stdout);
}

// This operation is associative, but not commutative.
static void keep_first(void *first, void *second, int *count, MPI_Datatype *type) { memcpy(second, first, *count * sizeof(int)); }

int main(void) {
	MPI_Request request;
	MPI_Datatype strided;
	MPI_Op ordered;
	MPI_Init(NULL, NULL);
	MPI_Comm_rank(WORLD, &rank);
	MPI_Type_vector(LENGTH, 1, 2, MPI_INT, &strided);
	MPI_Type_commit(&strided);
	MPI_Op_create(keep_first, 0, &ordered);
	int counts[] = {LENGTH, 0, 5}, displacements[] = {2 * LENGTH, 1, 7}, offsets[] = {0, 8 * LENGTH, 16 * LENGTH};
	int pair_counts[] = {rank * 3, rank * 3 + 3, rank * 3 + 6}, pair_displacements[] = {40, 20, 0}, ones[] = {1, 1, 1};
	MPI_Datatype types[] = {strided, strided, strided};
	for (int is_in_place = 0; is_in_place < 2; is_in_place++) {
		void *source = is_in_place ? MPI_IN_PLACE : sent, *root_source = rank == 2 ? source : sent;
		void *root_destination = is_in_place && rank == 2 ? MPI_IN_PLACE : received;
		RUN_BOTH(Bcast, Ibcast, received, 1, strided, 2);
		RUN_BOTH(Scatter, Iscatter, sent, 1, strided, root_destination, LENGTH, MPI_INT, 2);
		RUN_BOTH(Scatterv, Iscatterv, sent, counts, displacements, MPI_INT, root_destination, counts[rank], MPI_INT, 2);
		RUN_BOTH(Gather, Igather, root_source, LENGTH, MPI_INT, received, 1, strided, 2);
		RUN_BOTH(Gatherv, Igatherv, root_source, counts[rank], MPI_INT, received, counts, displacements, MPI_INT, 2);
		RUN_BOTH(Allgather, Iallgather, source, LENGTH, MPI_INT, received, 1, strided);
		RUN_BOTH(Allgatherv, Iallgatherv, source, counts[rank], MPI_INT, received, counts, displacements, MPI_INT);
		RUN_BOTH(Alltoall, Ialltoall, source, 1, strided, received, LENGTH, MPI_INT);
		RUN_BOTH(Alltoallv, Ialltoallv, source, pair_counts, pair_displacements, MPI_INT, received, pair_counts, pair_displacements, MPI_INT);
		RUN_BOTH(Alltoallw, Ialltoallw, source, ones, offsets, types, received, ones, offsets, types);
		RUN_BOTH(Reduce, Ireduce, root_source, received, LENGTH, MPI_INT, MPI_SUM, 2);
		RUN(MPI_Scan(source, received, LENGTH, MPI_INT, MPI_SUM, WORLD));
		RUN(MPI_Scan(source, received, LENGTH, MPI_INT, ordered, WORLD));
	}
	RUN_BOTH(Reduce_scatter, Ireduce_scatter, sent, received, counts, MPI_INT, MPI_SUM);
	RUN(MPI_Exscan(sent, rank == 0 ? sent + LENGTH : received, LENGTH, MPI_INT, MPI_SUM, WORLD));
	RUN(MPI_Sendrecv(sent, 1, strided, (rank + 1) % 3, 1, received, LENGTH, MPI_INT, (rank + 2) % 3, 1, WORLD, MPI_STATUS_IGNORE));
	RUN(MPI_Sendrecv_replace(received, 1, strided, (rank + 1) % 3, 2, (rank + 2) % 3, 2, WORLD, MPI_STATUS_IGNORE));
	return MPI_Finalize();
}
