// Exits with 1 if it detects an MPI library.
extern int MPI_Finalize(void) __attribute__((weak));

int main(void) { return MPI_Finalize != 0; }
