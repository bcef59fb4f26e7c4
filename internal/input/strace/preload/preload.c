// A library that is preloaded into every traced process on a machine with MPI. preload.go defines LAUNCHER_PATTERN.
#define _GNU_SOURCE
#include <errno.h>
#include <regex.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

// Only the descendants of a launcher load the MPI profile, because other programs may detect MPI by its symbols.
__attribute__((constructor)) static void export_mpi_profile(void) {
	char *profile_path = getenv("CRASHCUT_MPI_PROFILE"), *libraries = getenv("LD_PRELOAD"), *value;
	regex_t pattern;
	if (profile_path == NULL || libraries == NULL || strstr(libraries, profile_path) != NULL) return;
	if (regcomp(&pattern, LAUNCHER_PATTERN, REG_EXTENDED | REG_NOSUB) != 0) return;
	if (regexec(&pattern, program_invocation_short_name, 0, NULL, 0) == 0 && asprintf(&value, "%s:%s", libraries, profile_path) >= 0) {
		setenv("LD_PRELOAD", value, 1);
		free(value);
	}
	regfree(&pattern);
}
