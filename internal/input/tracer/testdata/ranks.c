// Usage: mpiexec -n 3 ranks. For each mechanism, rank 2 creates a/NAME, and rank 0 later creates b/NAME.
#include <mpi.h>
#include <stddef.h>
#include <sys/stat.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define VALUE &value, 1, MPI_INT
#define MECHANISM(NAME, RANK_2, RANK_1, RANK_0, CLEANUP) \
	MPI_Barrier(WORLD);                                  \
	if (rank == 2) {                                     \
		mkdir("a/" NAME, 0755);                          \
		RANK_2;                                          \
	} else if (rank == 1) {                              \
		RANK_1;                                          \
	} else {                                             \
		usleep(50000);                                   \
		RANK_0;                                          \
		mkdir("b/" NAME, 0755);                          \
		CLEANUP;                                         \
	}
#define COLLECTIVE(NAME, CALL) MECHANISM(NAME, CALL, CALL, CALL, )

static int value;
static void send_to(int rank) { MPI_Send(VALUE, rank, 0, WORLD); }
static void receive_from(int rank) { MPI_Recv(VALUE, rank, MPI_ANY_TAG, WORLD, MPI_STATUS_IGNORE); }

// A message of this size is sent only after its receive has begun.
static int large_message[1 << 18];
static void send_large_message(void) { MPI_Send(large_message, 1 << 18, MPI_INT, 0, 0, WORLD); }

// The pause lets the message of another rank arrive before the progress of the receive.
static void receive_matched_message(int rank, int is_blocking) {
	MPI_Message message;
	MPI_Request request;
	MPI_Mprobe(rank, 0, WORLD, &message, MPI_STATUS_IGNORE);
	usleep(200000);
	if (is_blocking) {
		MPI_Mrecv(large_message, 1 << 18, MPI_INT, &message, MPI_STATUS_IGNORE);
	} else {
		MPI_Imrecv(large_message, 1 << 18, MPI_INT, &message, &request);
		MPI_Wait(&request, MPI_STATUS_IGNORE);
	}
}

static void gather_without(int rank, int empty_rank) {
	MPI_Gatherv(&value, rank != empty_rank, MPI_INT, (int[3]){0}, (int[]){1, empty_rank != 1, empty_rank != 2}, (int[]){0, 1, 2}, MPI_INT, 0, WORLD);
}

int main(void) {
	int rank, flag = 0, values[3];
	MPI_Request request;
	MPI_Comm reversed, duplicate, partial;
	MPI_Init(NULL, NULL);
	MPI_Comm_rank(WORLD, &rank);
	MPI_Comm_split(WORLD, rank == 1 ? MPI_UNDEFINED : 0, 0, &partial);
	MPI_Comm_dup(WORLD, &duplicate);
	MECHANISM("duplicate", MPI_Send(VALUE, 0, 7, duplicate), , MPI_Recv(VALUE, 2, 7, duplicate, MPI_STATUS_IGNORE), )
	if (rank == 2) MPI_Send(VALUE, 0, 7, WORLD);
	MECHANISM("unordered-duplicate", MPI_Send(VALUE, 0, 7, duplicate), usleep(100000); send_to(0), receive_from(1); receive_from(2),
	          MPI_Recv(VALUE, 2, 7, duplicate, MPI_STATUS_IGNORE))
	MPI_Comm_free(&duplicate);
	MECHANISM("unordered-source", send_to(0), usleep(100000); send_to(0), receive_from(1), receive_from(2))
	MECHANISM("unordered-probe", , , MPI_Iprobe(2, 99, WORLD, &flag, MPI_STATUS_IGNORE), )
	MECHANISM("unordered-request", send_to(0), usleep(100000); send_to(0), MPI_Irecv(values, 1, MPI_INT, 2, 0, WORLD, &request); receive_from(1),
	          MPI_Wait(&request, MPI_STATUS_IGNORE))
	MECHANISM("unordered-matched", usleep(150000); send_to(0), send_large_message(), receive_matched_message(1, 1), receive_from(2))
	MECHANISM("unordered-matched-request", send_to(0), send_large_message(), receive_matched_message(1, 0), receive_from(2))
	MECHANISM("matched", send_large_message(), , receive_matched_message(2, 1), )
	MECHANISM("matched-request", send_large_message(), , receive_matched_message(2, 0), )
	COLLECTIVE("unordered-broadcast", MPI_Bcast(VALUE, 1, WORLD))
	COLLECTIVE("unordered-reduction", MPI_Allreduce(&value, values, 0, MPI_INT, MPI_SUM, WORLD))
	COLLECTIVE("unordered-gather", gather_without(rank, 2))

	COLLECTIVE("partial-gather", gather_without(rank, 1))
	MECHANISM("any-source", send_to(0), , receive_from(MPI_ANY_SOURCE), )
	MECHANISM("chain", send_to(1), receive_from(2); send_to(0), receive_from(1), )
	MECHANISM("probe", send_to(0), , MPI_Probe(2, 0, WORLD, MPI_STATUS_IGNORE), receive_from(2))
	MECHANISM("request", MPI_Isend(VALUE, 0, 0, WORLD, &request); MPI_Wait(&request, MPI_STATUS_IGNORE), ,
	          MPI_Irecv(VALUE, 2, 0, WORLD, &request); MPI_Waitall(1, &request, MPI_STATUSES_IGNORE), )
	MECHANISM("synchronous", receive_from(0), , MPI_Ssend(VALUE, 2, 0, WORLD), )
	COLLECTIVE("barrier", MPI_Barrier(WORLD))
	COLLECTIVE("gather", MPI_Gather(VALUE, values, 1, MPI_INT, 0, WORLD))
	COLLECTIVE("nonblocking", MPI_Ibarrier(WORLD, &request); MPI_Wait(&request, MPI_STATUS_IGNORE))
	COLLECTIVE("unprofiled", MPI_Iprobe(1, 99, WORLD, &flag, MPI_STATUS_IGNORE); MPI_Comm_split(WORLD, 0, -rank, &reversed))
	COLLECTIVE("broadcast", MPI_Bcast(VALUE, 0, reversed))
	MECHANISM("wildcard", send_to(0), , MPI_Irecv(VALUE, MPI_ANY_SOURCE, 0, WORLD, &request); MPI_Wait(&request, MPI_STATUS_IGNORE), )
	return MPI_Finalize();
}
