// Starts workers that have a helper thread and a periodic timer. Each ends with _exit(0), which must end all its threads.
// With an argument, the handler has SA_RESTART.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

static void handle_timer(int number) {}

// A real helper thread would wait forever. This one reports that it has outlived the exit.
static void *run_helper(void *argument) {
	sleep(15);
	_exit(99);
}

int main(int argument_count, char **arguments) {
	for (int index = 0; index < 400; index++) {
		int status;
		pid_t child = fork();
		if (child == 0) {
			sigset_t signals;
			pthread_t helper;
			sigfillset(&signals);
			pthread_sigmask(SIG_BLOCK, &signals, NULL);
			pthread_create(&helper, NULL, run_helper, NULL);
			pthread_sigmask(SIG_UNBLOCK, &signals, NULL);
			sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_timer, .sa_flags = argument_count > 1 ? SA_RESTART : 0}, NULL);
			setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1 + index % 200}, .it_interval = {0, 10000}}, NULL);
			_exit(0);
		}
		waitpid(child, &status, 0);
		if (status != 0) return printf("worker %d has the wait status %#x after _exit(0)\n", index, status), 1;
	}
}
