// Exits with 1 if a signal interrupts a call that is uninterruptible without tracing.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>

static void handle_timer(int number) {}

int main(void) {
	int descriptor = open(".", O_RDONLY);
	sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_timer}, NULL);
	for (int step = 0; step < STEP_COUNT; step++) {
		setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1 + step % 300}}, NULL);
		if (step % 2 ? fsync(descriptor) : kill(0, 0)) return perror("fsync or kill"), 1;
	}
}
