#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argument_count, char **arguments) {
  MPI_Init(&argument_count, &arguments);
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, "ocean.restart", MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  const int64_t count = VALUE_COUNT / RANK_COUNT;
  float *values = malloc(count * sizeof(float));
  for (int step = 1; step <= STEP_COUNT; step++) {
    for (int64_t index = 0; index < count; index++) values[index] = compute_value(step, rank * count + index);
    const MPI_Offset offset = 4096 + (step % 2 * VALUE_COUNT + rank * count) * sizeof(float);
    MPI_File_write_at_all(file, offset, values, count, MPI_FLOAT, MPI_STATUS_IGNORE);
    if (!HAS_BUG) MPI_File_sync(file);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) MPI_File_write_at(file, 0, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_sync(file);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
      printf("saved %d\n", step);
      fflush(stdout);
    }
  }
  MPI_File_close(&file);
  return MPI_Finalize();
}
