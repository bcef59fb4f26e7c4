// Usage: synchronize MECHANISM. A child creates a/x and then notifies its parent, which then creates b/y.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <pty.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

// Runs NOTIFY in the child and WAIT in the parent, if NAME is the selected mechanism.
#define MECHANISM(NAME, PREPARE, NOTIFY, WAIT) \
	if (strcmp(arguments[1], NAME) == 0) {     \
		PREPARE;                               \
		if ((child = fork()) == 0) {           \
			mkdir("a/x", 0755);                \
			NOTIFY;                            \
			_exit(0);                          \
		}                                      \
		WAIT;                                  \
		mkdir("b/y", 0755);                    \
		wait(NULL);                            \
		return 0;                              \
	}
#define WAIT_UNTIL(CONDITION) while (!(CONDITION)) usleep(1000)

static struct sockaddr_storage address;
static socklen_t address_length = sizeof address;
static uint64_t message = 1;

static int bind_socket(int family, int type, in_addr_t host) {
	int descriptor = socket(family, type, 0);
	struct sockaddr_in local = {family, 0, {htonl(host)}};
	bind(descriptor, (void *)&local, family == AF_UNIX ? sizeof(sa_family_t) : sizeof local);
	fcntl(descriptor, F_GETFL);
	return descriptor;
}

static int start_listener(int family, int type) {
	int listener = bind_socket(family, type, INADDR_LOOPBACK);
	listen(listener, 1);
	getsockname(listener, (void *)&address, &address_length);
	return listener;
}

static int connect_socket(int descriptor) {
	connect(descriptor, (void *)&address, address_length);
	return descriptor;
}

// Stores a listener in ends[0], and a connection that it has not accepted in ends[1].
static void open_connection(int *ends, int family, int type, in_addr_t source) {
	ends[0] = start_listener(family, type);
	ends[1] = connect_socket(bind_socket(family, type, source));
}

static int send_message(int descriptor) { return write(descriptor, &message, sizeof message) > 0; }
static int receive_message(int descriptor) { return read(descriptor, &message, sizeof message) > 0; }
static int open_file(const char *path) { return open(path, O_RDWR | O_CREAT, 0644); }

static int lock_range(int type, off_t start, off_t length) {
	return fcntl(open_file("lock"), F_OFD_SETLKW, &(struct flock){type, SEEK_SET, start, length});
}

static volatile sig_atomic_t has_signal;
static void handle_signal(int number) { has_signal = 1; }

// Reaps every child until the end of a new one, as a shell does for a foreground command.
static void run_command(void) {
	pid_t command = fork();
	if (command == 0) _exit(usleep(100000));
	while (wait(NULL) != command) {}
	while (waitpid(-1, NULL, WNOHANG) > 0) {}
}

int main(int argument_count, char **arguments) {
	int ends[2];
	pid_t child;
	char path[32];
	struct stat status;
	struct dirent **entries;
	atomic_int *flag;
	sigset_t signals = {0};
	fd_set readable = {0};
	struct flock record = {.l_type = F_WRLCK};
	MECHANISM("sleep", , , usleep(100000))
	MECHANISM("other-name", , open_file("done"), usleep(100000); access("a/other", F_OK))
	MECHANISM("other-lock", , flock(open_file("first"), LOCK_EX), usleep(100000); flock(open_file("second"), LOCK_EX))
	MECHANISM("other-eventfd", ends[0] = eventfd(1, 0); ends[1] = eventfd(0, 0), send_message(ends[1]),
	          usleep(100000); receive_message(ends[0]))

	MECHANISM("bound-tcp", open_connection(ends, AF_INET, SOCK_STREAM, INADDR_LOOPBACK), send_message(ends[1]),
	          receive_message(accept(ends[0], NULL, NULL)))
	MECHANISM("wildcard-tcp", open_connection(ends, AF_INET, SOCK_STREAM, INADDR_ANY), send_message(ends[1]),
	          receive_message(accept(ends[0], NULL, NULL)))
	MECHANISM("unread-tcp", open_connection(ends, AF_INET, SOCK_STREAM, INADDR_ANY); send_message(ends[1]), send_message(ends[1]),
	          usleep(100000); receive_message(accept(ends[0], NULL, NULL)))
	MECHANISM("late-accept", open_connection(ends, AF_UNIX, SOCK_STREAM, 0), send_message(ends[1]),
	          close(ends[1]); usleep(100000); receive_message(accept(ends[0], NULL, NULL)))
	MECHANISM("unread-late-accept", open_connection(ends, AF_UNIX, SOCK_STREAM, 0); send_message(ends[1]), send_message(ends[1]),
	          close(ends[1]); usleep(100000); receive_message(accept(ends[0], NULL, NULL)))
	MECHANISM("connect", ends[0] = start_listener(AF_INET, SOCK_STREAM), connect_socket(socket(AF_INET, SOCK_STREAM, 0)),
	          accept(ends[0], NULL, NULL))
	MECHANISM("udp", open_connection(ends, AF_INET, SOCK_DGRAM, INADDR_LOOPBACK), send_message(ends[1]), receive_message(ends[0]))
	MECHANISM("fifo", mkfifo("fifo", 0600); ends[0] = open_file("fifo"); unlink("fifo"), send_message(ends[0]), receive_message(ends[0]))
	MECHANISM("fifo-open", mkfifo("fifo", 0600), open("fifo", O_RDONLY), open("fifo", O_WRONLY))
	MECHANISM("eventfd", ends[0] = eventfd(0, 0), send_message(ends[0]), receive_message(ends[0]))
	MECHANISM("vmsplice", pipe(ends), vmsplice(ends[1], &(struct iovec){&message, 8}, 1, 0), receive_message(ends[0]))
	MECHANISM("pipe-close", pipe(ends), , close(ends[1]); receive_message(ends[0]))
	MECHANISM("terminal", openpty(ends, ends + 1, NULL, NULL, NULL), send_message(ends[1]), receive_message(ends[0]))
	MECHANISM("terminal-input", openpty(ends, ends + 1, NULL, NULL, NULL), write(ends[0], "\r", 1), receive_message(ends[1]))
	MECHANISM("terminal-close", openpty(ends, ends + 1, NULL, NULL, NULL), , close(ends[1]); receive_message(ends[0]))
	MECHANISM("unread-terminal", openpty(ends, ends + 1, NULL, NULL, NULL); write(ends[1], "\n\n\n\n", 4), send_message(ends[1]),
	          usleep(100000); receive_message(ends[0]))
	MECHANISM("poll", pipe(ends), send_message(ends[1]), poll(&(struct pollfd){ends[0], POLLIN}, 1, -1))
	MECHANISM("select", pipe(ends); FD_SET(ends[0], &readable), send_message(ends[1]), select(ends[0] + 1, &readable, NULL, NULL, NULL))
	MECHANISM("flock", flock(ends[0] = open_file("lock"), LOCK_EX), flock(ends[0], LOCK_UN), flock(open_file("lock"), LOCK_EX))
	MECHANISM("flock-exit", flock(ends[0] = open_file("lock"), LOCK_EX), , close(ends[0]); flock(open_file("lock"), LOCK_SH))
	MECHANISM("record-lock", fcntl(ends[0] = open_file("lock"), F_OFD_SETLK, &record), ,
	          close(ends[0]); fcntl(open_file("lock"), F_SETLKW, &record))
	MECHANISM("access", , open_file("a/done"), WAIT_UNTIL(access("a/done", F_OK) == 0))
	MECHANISM("untraced-name", , mkdir("done", 0755), WAIT_UNTIL(stat("done", &status) == 0))
	MECHANISM("removed-name", open_file("busy"), unlink("busy"), WAIT_UNTIL(open("busy", O_RDONLY) < 0))
	MECHANISM("size", ends[1] = open_file("log"), send_message(ends[1]), WAIT_UNTIL(stat("log", &status) == 0 && status.st_size > 0))
	MECHANISM("content", ends[0] = open_file("log"), send_message(open_file("log")), WAIT_UNTIL(receive_message(ends[0])))
	MECHANISM("listing", mkdir("spool", 0755), open_file("spool/done"), WAIT_UNTIL(scandir("spool", &entries, NULL, NULL) > 2))
	MECHANISM("inotify", inotify_add_watch(ends[0] = inotify_init(), ".", IN_CREATE), open_file("done"),
	          read(ends[0], (char[256]){0}, 256))
	MECHANISM("process-directory", signal(SIGCHLD, SIG_IGN), , sprintf(path, "/proc/%d", child); WAIT_UNTIL(access(path, F_OK) < 0))
	MECHANISM("signal", sigaddset(&signals, SIGUSR1); sigprocmask(SIG_BLOCK, &signals, NULL), kill(getppid(), SIGUSR1),
	          sigwait(&signals, ends))
	MECHANISM("semaphore", ends[0] = semget(IPC_PRIVATE, 1, 0600), semop(ends[0], &(struct sembuf){0, 1, 0}, 1),
	          WAIT_UNTIL(semop(ends[0], &(struct sembuf){0, -1, 0}, 1) == 0); semctl(ends[0], 0, IPC_RMID))
	MECHANISM("shared-memory", flag = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0), *flag = 1,
	          WAIT_UNTIL(*flag))

	MECHANISM("disjoint-lock", open_file("lock"), lock_range(F_WRLCK, 0, 2), usleep(100000); lock_range(F_WRLCK, 2, 2))
	MECHANISM("shared-lock", open_file("lock"), flock(open_file("lock"), LOCK_SH), usleep(100000); flock(open_file("lock"), LOCK_SH))
	MECHANISM("other-kind-of-lock", open_file("lock"), flock(open_file("lock"), LOCK_EX), usleep(100000); lock_range(F_WRLCK, 0, 0))
	MECHANISM("refused-lock", ends[0] = open_file("lock"), flock(open_file("lock"), LOCK_EX); WAIT_UNTIL(access("b/y", F_OK) == 0),
	          WAIT_UNTIL(flock(ends[0], LOCK_EX | LOCK_NB) < 0 || flock(ends[0], LOCK_UN)))
	MECHANISM("incidental-reaping", , , run_command())
	MECHANISM("wait-after-command", , , run_command(); wait(NULL))
	MECHANISM("polling-wait", , , WAIT_UNTIL(waitpid(-1, NULL, WNOHANG) > 0))
	MECHANISM("ignored-child", signal(SIGCHLD, SIG_IGN), , wait(NULL))
	MECHANISM("child-handler", signal(SIGCHLD, handle_signal), , while (!has_signal) poll(NULL, 0, 100))
	MECHANISM("child-signal", sigaddset(&signals, SIGCHLD); sigprocmask(SIG_BLOCK, &signals, NULL), , sigwait(&signals, ends))
	MECHANISM("unchanged-size", send_message(ends[0] = open_file("log")), send_message(open_file("log")),
	          usleep(100000); fstat(ends[0], &status))
	MECHANISM("other-range", send_message(ends[0] = open_file("log")), send_message(ends[0]),
	          usleep(100000); receive_message(open_file("log")))
	MECHANISM("seek-end", ends[0] = open_file("log"), send_message(open_file("log")), WAIT_UNTIL(lseek(ends[0], 0, SEEK_END) > 0))
	MECHANISM("append-seek-end", lseek(ends[0] = open("log", O_RDWR | O_CREAT | O_APPEND, 0644), 0, SEEK_END),
	          send_message(open_file("log")), WAIT_UNTIL(lseek(ends[0], 0, SEEK_END) > 0))
	MECHANISM("modification-time", stat("log", &status), send_message(open("log", O_WRONLY)),
	          WAIT_UNTIL(stat("log", &status) == 0 && status.st_mtime > 1))
	MECHANISM("hard-link", , truncate("alias", 0), WAIT_UNTIL(stat("log", &status) == 0 && status.st_size == 0))
	MECHANISM("truncate", send_message(open_file("log")), truncate("log", 0), WAIT_UNTIL(stat("log", &status) == 0 && status.st_size == 0))
	MECHANISM("truncating-open", send_message(ends[0] = open_file("log")), open("log", O_WRONLY | O_TRUNC),
	          WAIT_UNTIL(pread(ends[0], &message, 1, 0) == 0))
	MECHANISM("mapped-content", ftruncate(ends[0] = open_file("log"), 8); flag = mmap(NULL, 8, PROT_READ, MAP_SHARED, ends[0], 0),
	          send_message(ends[0]), WAIT_UNTIL(*flag))
	MECHANISM("broken-pipe", signal(SIGPIPE, SIG_IGN); pipe(ends), close(ends[0]), close(ends[0]); WAIT_UNTIL(!send_message(ends[1])))
	MECHANISM("connection-reset", socketpair(AF_UNIX, SOCK_STREAM, 0, ends); send_message(ends[0]), close(ends[1]),
	          close(ends[1]); receive_message(ends[0]))
	MECHANISM("truncated-datagram", socketpair(AF_UNIX, SOCK_DGRAM, 0, ends); send_message(ends[1]), send_message(ends[1]),
	          read(ends[0], &message, 1); read(ends[0], &message, 1))
	MECHANISM("unread-datagram", socketpair(AF_UNIX, SOCK_DGRAM, 0, ends); send_message(ends[1]), send_message(ends[1]),
	          usleep(100000); read(ends[0], &message, 1))
	return 2;
}
