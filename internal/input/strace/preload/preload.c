// A library that is preloaded into every traced process. preload.go defines LAUNCHER_PATTERN.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <regex.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

// The filter of notification.go makes these calls interruptible until the listener has received them.
// The constructor resolves the symbol because dlsym is not safe in a signal handler.
#define RETRY(NAME, IS_UNINTERRUPTIBLE, PARAMETERS, ...)                                                      \
	static int(*next_##NAME) PARAMETERS;                                                                      \
	__attribute__((constructor)) static void resolve_##NAME(void) { next_##NAME = dlsym(RTLD_NEXT, #NAME); } \
	int NAME PARAMETERS {                                                                                     \
		int result, saved_errno = errno;                                                                      \
		if (next_##NAME == NULL) resolve_##NAME();                                                            \
		while ((result = next_##NAME(__VA_ARGS__)) < 0 && errno == EINTR && (IS_UNINTERRUPTIBLE)) {           \
			errno = saved_errno;                                                                              \
		}                                                                                                     \
		return result;                                                                                        \
	}

RETRY(fsync, 1, (int descriptor), descriptor)
RETRY(fdatasync, 1, (int descriptor), descriptor)
RETRY(kill, 1, (pid_t pid, int number), pid, number)
RETRY(waitpid, options & WNOHANG, (pid_t pid, int *status, int options), pid, status, options)
RETRY(waitid, options & WNOHANG, (idtype_t type, id_t id, siginfo_t *info, int options), type, id, info, options)
RETRY(wait3, options & WNOHANG, (int *status, int options, struct rusage *usage), status, options, usage)
RETRY(wait4, options & WNOHANG, (pid_t pid, int *status, int options, struct rusage *usage), pid, status, options, usage)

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
