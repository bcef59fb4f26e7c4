// Usage: large_read MODE. Reads the file "large", and uses its first byte, its middle byte or neither.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define LENGTH (1 << 20)
#define MIDDLE (LENGTH / 2)
#define IS_MODE(NAME) (strcmp(mode, NAME) == 0)

static const char *mode;
static char *volatile published;
static volatile int is_started;

static void print_byte(char value) { write(1, &value, 1); }

static void copy_bytes(void *destination, const void *source, size_t length) {
	__asm__ volatile("rep movsb" : "+D"(destination), "+S"(source), "+c"(length) : : "memory");
}

// The threads only spin, because a system call of the reader would end the protection.
static void *run_thread(void *unused) {
	is_started = 1;
	if (IS_MODE("idle-thread")) pause();
	while (published == NULL) {}
	IS_MODE("thread-load") ? print_byte(published[MIDDLE]) : (void)write(1, published + MIDDLE, 1);
	published = NULL;
	return unused;
}

static void handle_fault(int number) { _exit(write(1, "caught", 6) != 6); }

int main(int argument_count, char **arguments) {
	mode = arguments[1];
	signal(SIGSEGV, handle_fault);
	if (strstr(mode, "thread") != NULL) {
		pthread_create(&(pthread_t){0}, NULL, run_thread, NULL);
		while (!is_started) {}
	}
	char *buffer = malloc(2 * LENGTH), *small = malloc(100), first = 0;
	read(open("large", O_RDONLY), buffer, 2 * LENGTH);
	if (IS_MODE("exit")) _exit(0);
	if (IS_MODE("own-fault")) *(volatile char *)8 = 0;
	if (IS_MODE("magic")) first = buffer[0];
	if (IS_MODE("load")) print_byte(buffer[MIDDLE]);
	if (IS_MODE("write")) write(1, buffer + MIDDLE, 1);
	if (IS_MODE("heap-copy")) copy_bytes(small, buffer + MIDDLE, 100), first = small[0];
	if (IS_MODE("fork")) fork() ? (void)wait(NULL) : (print_byte(buffer[MIDDLE]), _exit(0));
	if (IS_MODE("copy") || IS_MODE("load-copy")) {
		char *copy = malloc(2 * LENGTH);
		copy_bytes(copy + 100, buffer, LENGTH);
		free(buffer);
		buffer = copy;
		first = copy[100 + (IS_MODE("copy") ? 0 : MIDDLE)];
	}
	if (strncmp(mode, "thread", 6) == 0) {
		for (published = buffer; published != NULL;) {}
	}
	free(buffer);
	if (first) print_byte(first);
	return 0;
}
