// A library that is preloaded into each process of a rerun. The C library flushes a pipe whenever its buffer fills, which
// may be after any line. Flushing after each one lets a line overtake a held call, through any number of filters.
#include <stdio.h>
#include <sys/stat.h>

__attribute__((constructor)) static void enable_line_buffering(void) {
	struct stat status;
	if (fstat(fileno(stdout), &status) == 0 && S_ISFIFO(status.st_mode)) setvbuf(stdout, NULL, _IOLBF, 0);
}
