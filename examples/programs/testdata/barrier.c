// Usage: barrier barrier|sleep. Rank 1 syncs a write, and rank 0 then prints "complete". Another file is open in MPI-IO.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
	int rank, descriptor = open("source", O_WRONLY);
	MPI_File other_file;
	MPI_Init(&argument_count, &arguments);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	MPI_File_open(MPI_COMM_WORLD, "other", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &other_file);
	MPI_Barrier(MPI_COMM_WORLD);
	if (rank == 1) {
		write(descriptor, "N", 1);
		fsync(descriptor);
		puts("written");
	}
	if (strcmp(arguments[1], "barrier") == 0) MPI_Barrier(MPI_COMM_WORLD);
	if (rank == 0) {
		usleep(500000);
		puts("complete");
	}
	MPI_File_close(&other_file);
	return MPI_Finalize();
}
