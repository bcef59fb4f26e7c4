// A library that is preloaded into strace alone. The filter of notification.go makes its calls interruptible until the listener has
// received them. Only the tracer can make the kernel restart such a call after a handler without SA_RESTART.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/ptrace.h>
#include <stddef.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>

// The kernel's internal results of an interrupted call. Only the first can become EINTR.
enum { ERESTARTSYS = 512, ERESTARTNOINTR = 513 };

static int is_uninterruptible(const struct user_regs_struct *registers) {
	long number = registers->orig_rax;
	return number == SYS_exit_group || number == SYS_fsync || number == SYS_fdatasync || number == SYS_sync || number == SYS_syncfs ||
	       number == SYS_kill || (number == SYS_wait4 && registers->rdx & WNOHANG) || (number == SYS_waitid && registers->r10 & WNOHANG);
}

long ptrace(int request, pid_t thread_id, void *address, void *data) {
	static long (*next_ptrace)(int, ...);
	struct user_regs_struct registers;
	if (next_ptrace == NULL) next_ptrace = dlsym(RTLD_NEXT, "ptrace");
	int delivers_signal = request == PTRACE_SYSCALL && data != NULL;
	if (delivers_signal && next_ptrace(PTRACE_GETREGS, thread_id, NULL, &registers) == 0 && (long)registers.rax == -ERESTARTSYS &&
	    is_uninterruptible(&registers)) {
		registers.rax = -ERESTARTNOINTR;
		next_ptrace(PTRACE_SETREGS, thread_id, NULL, &registers);
	}
	return next_ptrace(request, thread_id, address, data);
}
