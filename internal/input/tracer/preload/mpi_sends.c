// Makes every send local, except a synchronous one: the message is copied, and a thread delivers it while the rank continues.

// An operation that the program does not wait for. It owns buffer.
struct detached_operation {
	word request;
	void *buffer;
	struct detached_operation *next;
};

// Has room for an MPI_Status of either ABI.
typedef word mpi_status[8];

static struct detached_operation *new_operations;
static pthread_t progress_thread;
static int is_finalizing;

static void push_operation(struct detached_operation *operation) {
	operation->next = __atomic_load_n(&new_operations, __ATOMIC_RELAXED);
	while (!__atomic_compare_exchange_n(&new_operations, &operation->next, operation, 1, __ATOMIC_RELEASE, __ATOMIC_RELAXED)) {}
}

static void detach_operation(word request, void *buffer) {
	struct detached_operation *operation = malloc(sizeof *operation);
	*operation = (struct detached_operation){request, buffer};
	push_operation(operation);
}

// Sleeps without a stop in the tracer, whose filter exempts a flag that the kernel ignores.
static void sleep_untraced(long microseconds) {
	enum { UNTRACED_FLAG = 1 << 30 };
	clock_nanosleep(CLOCK_MONOTONIC, UNTRACED_FLAG, &(struct timespec){0, microseconds * 1000}, NULL);
}

static void *run_progress_loop(void *unused) {
	enum { POLL_MICROSECONDS = 1000 };
	while (!__atomic_load_n(&is_finalizing, __ATOMIC_ACQUIRE) || __atomic_load_n(&new_operations, __ATOMIC_ACQUIRE) != NULL) {
		int is_complete;
		mpi_status status;
		CALL(Iprobe, 0, 0, self_communicator, &is_complete, status); // This advances the buffered sends.
		struct detached_operation *operation = __atomic_exchange_n(&new_operations, NULL, __ATOMIC_ACQUIRE);
		for (struct detached_operation *next; operation != NULL; operation = next) {
			next = operation->next;
			require_support(CALL(Test, &operation->request, &is_complete, status) == 0, "a failing collective call");
			if (is_complete) {
				free(operation->buffer);
				free(operation);
			} else {
				push_operation(operation);
			}
		}
		sleep_untraced(POLL_MICROSECONDS);
	}
	return unused;
}

// Separates two tests of a wait. A rank that spins beside a held call would only take the cores of other reruns.
static void pause_wait(long *test_count) {
	enum { SPIN_COUNT = 256, STEP_MICROSECONDS = 10, MAX_MICROSECONDS = 2000 };
	long microseconds = (++*test_count - SPIN_COUNT) * STEP_MICROSECONDS;
	if (microseconds > 0) sleep_untraced(microseconds < MAX_MICROSECONDS ? microseconds : MAX_MICROSECONDS);
}

// Returns the result of TEST, a call that sets is_complete, once that holds or the call fails.
#define AWAIT(TEST)                                                                              \
	({                                                                                           \
		int is_complete, error;                                                                  \
		for (long test_count = 0; (error = (TEST)) == 0 && !is_complete;) pause_wait(&test_count); \
		error;                                                                                   \
	})

static int await_request(word request, word status) { return AWAIT(CALL(Test, request, &is_complete, status)); }

WRAP(Wait, return await_request(a, b))
WRAP(Waitall, return AWAIT(CALL(Testall, a, b, &is_complete, c)))
WRAP(Recv, word request = 0; return CALL(Irecv, a, b, c, d, e, f, &request) ?: await_request((word)&request, g))

// In its other waits, MPICH yields by a sleep of 1 ns after each poll. Those waits have no visible end, so the pauses are constant.
int nanosleep(const struct timespec *duration, struct timespec *remainder) {
	enum { POLLS_PER_PAUSE = 64, PAUSE_MICROSECONDS = 500 };
	static __thread unsigned poll_count;
	static int (*function)(const struct timespec *, struct timespec *);
	if (duration->tv_sec != 0 || duration->tv_nsec != 1) {
		if (function == NULL) function = find_symbol("nanosleep");
		return function(duration, remainder);
	}
	if (++poll_count % POLLS_PER_PAUSE == 0) sleep_untraced(PAUSE_MICROSECONDS);
	return 0;
}

static int initialize_library(word argument_count, word arguments, int *provided_level) {
	enum { THREAD_MULTIPLE = 3 };
	setenv("MPIR_CVAR_ENABLE_HEAVY_YIELD", "1", 0);
	int result = CALL(Init_thread, argument_count, arguments, THREAD_MULTIPLE, provided_level);
	if (result != 0) return result;
	require_support(*provided_level == THREAD_MULTIPLE, "a lower level than MPI_THREAD_MULTIPLE");
	// Only the pages that hold a message use memory.
	void *buffer = mmap(NULL, INT_MAX, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
	require_support(buffer != MAP_FAILED && CALL(Buffer_attach, buffer, INT_MAX) == 0, "a limited address space");
	load_handles();
	require_support(pthread_create(&progress_thread, NULL, run_progress_loop, NULL) == 0, "a limited thread count");
	return 0;
}

static void complete_sends(void) {
	if (world_communicator == 0) return;
	CALL(Buffer_detach, &(word){0}, &(int){0});
	__atomic_store_n(&is_finalizing, 1, __ATOMIC_RELEASE);
	pthread_join(progress_thread, NULL);
	world_communicator = 0; // The callbacks of MPI_Finalize get the installed functions.
}

WRAP(Init, return initialize_library(a, b, &(int){0}))
WRAP(Init_thread, return initialize_library(a, b, (int *)d))
WRAP(Finalize, complete_sends())
WRAP(Session_init, require_support(0, "MPI_Session_init"))

// A process has one buffer, so that of the program is only stored for MPI_Buffer_detach.
static word program_buffer, program_buffer_size;
WRAP(Buffer_attach, program_buffer = a; program_buffer_size = (int)b; return 0)
WRAP(Buffer_attach_c, program_buffer = a; program_buffer_size = b; return 0)
WRAP(Buffer_detach, *(word *)a = program_buffer; *(int *)b = program_buffer_size; return 0)
WRAP(Buffer_detach_c, *(word *)a = program_buffer; *(word *)b = program_buffer_size; return 0)

// SUFFIX is empty, or _c for the functions with 64-bit counts.
#define BUFFER_SENDS(SUFFIX)                                                                                                   \
	WRAP(Send##SUFFIX, return CALL(Bsend##SUFFIX, a, b, c, d, e, f))                                                           \
	WRAP(Rsend##SUFFIX, return CALL(Bsend##SUFFIX, a, b, c, d, e, f))                                                          \
	WRAP(Isend##SUFFIX, return CALL(Ibsend##SUFFIX, a, b, c, d, e, f, g))                                                      \
	WRAP(Irsend##SUFFIX, return CALL(Ibsend##SUFFIX, a, b, c, d, e, f, g))                                                     \
	WRAP(Send_init##SUFFIX, return CALL(Bsend_init##SUFFIX, a, b, c, d, e, f, g))                                              \
	WRAP(Rsend_init##SUFFIX, return CALL(Bsend_init##SUFFIX, a, b, c, d, e, f, g))                                             \
	WRAP(Sendrecv##SUFFIX, return CALL(Bsend##SUFFIX, a, b, c, d, e, k) ?: CALL(Recv##SUFFIX, f, g, h, i, j, k, l))            \
	WRAP(Isendrecv##SUFFIX, return CALL(Bsend##SUFFIX, a, b, c, d, e, k) ?: CALL(Irecv##SUFFIX, f, g, h, i, j, k, l))          \
	WRAP(Sendrecv_replace##SUFFIX, return CALL(Bsend##SUFFIX, a, b, c, d, e, h) ?: CALL(Recv##SUFFIX, a, b, c, f, g, h, i))    \
	WRAP(Isendrecv_replace##SUFFIX, return CALL(Bsend##SUFFIX, a, b, c, d, e, h) ?: CALL(Irecv##SUFFIX, a, b, c, f, g, h, i))
BUFFER_SENDS()
BUFFER_SENDS(_c)
