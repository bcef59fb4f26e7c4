// A preloaded library that tells the log which messages and collectives a rank waits for. mpi_profile.go reads its reports.
// It needs no mpi.h: all arguments of MPI are integers or pointers, and it knows the ABIs of MPICH and Open MPI.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <link.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

typedef intptr_t word;
typedef int (*mpi_function)(word, word, word, word, word, word, word, word, word, word, word, word);
enum { ARGUMENT_COUNT = 12, ALL_RANKS = -1, NO_RANK = -2, NO_ARGUMENT = -1 };

static enum { UNDETECTED, UNKNOWN, MPICH, OPEN_MPI } abi;
static word world;
static __thread int is_in_call;

// Returns the definition of name in another library, which the program may have loaded with RTLD_LOCAL.
static void *find_symbol(const char *name) {
	void *symbol = dlsym(RTLD_NEXT, name);
	for (struct link_map *object = _r_debug.r_map; symbol == NULL && object != NULL; object = object->l_next) {
		void *library = object->l_name[0] && object->l_ld != _DYNAMIC ? dlopen(object->l_name, RTLD_LAZY | RTLD_NOLOAD) : NULL;
		if (library != NULL) symbol = dlsym(library, name);
	}
	return symbol;
}

static ElfW(Addr) get_dynamic_entry(struct link_map *object, ElfW(Sxword) tag) {
	ElfW(Dyn) *entry = object->l_ld;
	while (entry->d_tag != DT_NULL && entry->d_tag != tag) entry++;
	return entry->d_tag == tag ? entry->d_un.d_ptr : 0;
}

// A serial program may detect MPI by a weak reference, which must stay null although this library defines the symbol.
__attribute__((constructor)) static void clear_weak_references(void) {
	for (struct link_map *object = _r_debug.r_map; object != NULL; object = object->l_next) {
		ElfW(Rela) *relocations = (void *)get_dynamic_entry(object, DT_RELA);
		ElfW(Sym) *symbols = (void *)get_dynamic_entry(object, DT_SYMTAB);
		char *names = (void *)get_dynamic_entry(object, DT_STRTAB);
		if ((ElfW(Addr))relocations < object->l_addr) continue; // The loader leaves offsets in a read-only dynamic section.
		for (size_t index = get_dynamic_entry(object, DT_RELASZ) / sizeof *relocations; index-- > 0;) {
			ElfW(Sym) *symbol = symbols + ELF64_R_SYM(relocations[index].r_info);
			char *name = names + symbol->st_name;
			if (ELF64_ST_BIND(symbol->st_info) != STB_WEAK || symbol->st_shndx != SHN_UNDEF || !strstr(name, "MPI_") || find_symbol(name)) continue;
			word address = object->l_addr + relocations[index].r_offset;
			if (*(word *)address && mprotect((void *)(address & -getpagesize()), 1, PROT_READ | PROT_WRITE) == 0) *(word *)address = 0;
		}
	}
}

static int call_function(mpi_function function, word *a) {
	return function(a[0], a[1], a[2], a[3], a[4], a[5], a[6], a[7], a[8], a[9], a[10], a[11]);
}

#define CALL(NAME, ...) call_function((mpi_function)find_symbol("PMPI_" #NAME), (word[ARGUMENT_COUNT]){__VA_ARGS__})

struct communicator {
	// A hash of the members, which is equal in all of them.
	uint32_t key;
	int rank, handle;
};
static const struct communicator no_communicator;

static void report_step(const char *step, struct communicator communicator, int peer, int tag, word request) {
	char path[128];
	int saved_errno = errno;
	snprintf(path, sizeof path, "/crashcut-mpi/%s %u %d %d %d %d %ld", step, communicator.key, communicator.rank, peer, tag,
	         communicator.handle, (long)request);
	access(path, F_OK);
	errno = saved_errno;
}

static void report_plain_step(const char *step) { report_step(step, no_communicator, 0, 0, 0); }

static struct communicator describe_communicator(word handle) {
	struct communicator result = {.handle = handle};
	int is_inter = 0, size = 0;
	word group = 0, world_group = 0;
	if (CALL(Comm_test_inter, handle, (word)&is_inter) != 0 || is_inter) {
		report_plain_step("unsupported");
		return result;
	}
	CALL(Comm_rank, handle, (word)&result.rank);
	CALL(Comm_size, handle, (word)&size);
	CALL(Comm_group, handle, (word)&group);
	CALL(Comm_group, world, (word)&world_group);
	int ranks[size], world_ranks[size];
	for (int rank = 0; rank < size; rank++) ranks[rank] = rank;
	CALL(Group_translate_ranks, group, size, (word)ranks, world_group, (word)world_ranks);
	for (int rank = 0; rank < size; rank++) result.key = (result.key ^ (world_ranks[rank] + 1)) * 16777619u;
	CALL(Group_free, (word)&group);
	CALL(Group_free, (word)&world_group);
	return result;
}

// Reports whether the program itself calls a known library, after MPI_Init.
static int is_profiled(void) {
	int is_initialized = 0;
	if (abi == UNDETECTED) {
		if ((world = (word)dlsym(RTLD_DEFAULT, "ompi_mpi_comm_world")) || (world = (word)find_symbol("ompi_mpi_comm_world"))) {
			abi = OPEN_MPI;
		} else {
			abi = find_symbol("MPIR_Dup_fn") ? MPICH : UNKNOWN;
			world = 0x44000000;
		}
		if (abi != UNKNOWN && (CALL(Initialized, (word)&is_initialized) != 0 || !is_initialized)) abi = UNKNOWN;
	}
	return abi != UNKNOWN && !is_in_call;
}

static word get_request(word requests, int index) { return abi == MPICH ? ((int *)requests)[index] : ((word *)requests)[index]; }

// Each of the following functions runs one kind of call with the arguments a. Its other parameters are indexes of those.

static void report_send(word destination, word tag, word communicator) {
	if ((int)destination >= 0) report_step("send", describe_communicator(communicator), destination, tag, 0);
}

// The call and the completion of its request wait for no further message.
static int run_transfer(mpi_function function, word *a, int request) {
	int result = call_function(function, a);
	if (result == 0 && request != NO_ARGUMENT) report_step("post", no_communicator, NO_RANK, 0, get_request(a[request], 0));
	return result;
}

static int run_send(mpi_function function, word *a, int request) {
	report_send(a[3], a[4], a[5]);
	return run_transfer(function, a, request);
}

static int run_receive(mpi_function function, word *a, const char *step, int communicator, int flag, int status) {
	word own_status[8];
	if (a[status] == (abi == MPICH ? 1 : 0)) a[status] = (word)own_status; // MPI_STATUS_IGNORE.
	int result = call_function(function, a), *source_and_tag = (int *)a[status] + (abi == MPICH ? 2 : 0);
	if (result == 0 && (flag == NO_ARGUMENT || *(int *)a[flag]) && source_and_tag[0] >= 0) {
		report_step(step, describe_communicator(a[communicator]), source_and_tag[0], source_and_tag[1], 0);
	}
	return result;
}

static int run_exchange(mpi_function function, word *a, int communicator) {
	report_send(a[3], a[4], a[communicator]);
	return run_receive(function, a, "receive", communicator, NO_ARGUMENT, communicator + 1);
}

static int run_posted_receive(mpi_function function, word *a, int request) {
	int source = a[3], tag = a[4], result = call_function(function, a);
	if (result != 0) return result;
	if (source == (abi == MPICH ? -1 : -2)) { // MPI_PROC_NULL.
		report_step("post", no_communicator, NO_RANK, 0, get_request(a[request], 0));
	} else {
		report_step(source < 0 || tag < 0 ? "unsupported" : "post", describe_communicator(a[5]), source, tag, get_request(a[request], 0));
	}
	return result;
}

// A call sets each request that it completes to MPI_REQUEST_NULL.
static int run_completion(mpi_function function, word *a, const char *step, int requests) {
	int count = requests == 0 ? 1 : (int)a[0];
	word *handles = calloc(count > 0 ? count : 1, sizeof *handles);
	for (int index = 0; index < count; index++) handles[index] = get_request(a[requests], index);
	int result = call_function(function, a);
	for (int index = 0; index < count; index++) {
		if (handles[index] != get_request(a[requests], index)) report_step(step, no_communicator, 0, 0, handles[index]);
	}
	free(handles);
	return result;
}

// The bytes of a creation keep the order of the sockets.
static int run_creation(mpi_function function, word *a, int created) {
	is_in_call = 1;
	int result = call_function(function, a), is_inter = 0;
	word null_handle = abi == MPICH ? 0x04000000 : (word)(dlsym(RTLD_DEFAULT, "ompi_mpi_comm_null") ?: find_symbol("ompi_mpi_comm_null"));
	word handle = result == 0 ? get_request(a[created], 0) : null_handle;
	if (handle != null_handle && CALL(Comm_test_inter, handle, (word)&is_inter) == 0 && !is_inter) {
		report_step("create", describe_communicator(handle), 0, 0, 0);
	}
	is_in_call = 0;
	return result;
}

// The root, if there is one, precedes the communicator.
enum direction { ALL_TO_ALL, FROM_ROOT, TO_ROOT };

// A rank waits only for those from which it receives elements. count is that of all, or if count_size is not 0, an array with one per rank.
static int run_collective(mpi_function function, word *a, enum direction direction, int communicator, int count, size_t count_size) {
	struct communicator described = describe_communicator(a[communicator]);
	report_step("arrive", described, 0, 0, 0);
	int result = call_function(function, a), size = 0, sender_count = 0;
	if (result != 0 || (direction == TO_ROOT && described.rank != (int)a[communicator - 1])) return result;
	if (count_size == 0 && count != NO_ARGUMENT && (int)a[count] == 0) return result;
	if (count_size != 0) CALL(Comm_size, a[communicator], (word)&size);
	int senders[size + 1];
	for (int rank = 0; rank < size; rank++) {
		if (memcmp((char *)a[count] + rank * count_size, &(int64_t){0}, count_size) != 0) senders[sender_count++] = rank;
	}
	if (sender_count == size) {
		report_step("depart", described, direction == FROM_ROOT ? a[communicator - 1] : ALL_RANKS, 0, 0);
	} else {
		for (int index = 0; index < sender_count; index++) report_step("depart", described, senders[index], 0, 0);
	}
	return result;
}

#define PARAMETERS word a, word b, word c, word d, word e, word f, word g, word h, word i, word j, word k, word l
// The loader binds references to a symbol of a library's first version even if that is not the default. dlsym ignores such a symbol.
#define DEFINE(NAME, BODY)                                                 \
	__asm__(".symver profile_" #NAME "," #NAME "@CRASHCUT");               \
	int profile_##NAME(PARAMETERS) {                                       \
		static mpi_function function;                                      \
		word arguments[] = {a, b, c, d, e, f, g, h, i, j, k, l};           \
		if (function == NULL) function = (mpi_function)find_symbol(#NAME); \
		if (is_profiled()) {                                               \
			BODY;                                                          \
		}                                                                  \
		return call_function(function, arguments);                         \
	}

static void enter_call(void) {
	is_in_call = 1;
	report_plain_step("enter");
}

static int leave_call(int result) {
	is_in_call = 0;
	report_plain_step(result == 0 ? "leave" : "unsupported");
	return result;
}

// The Fortran bindings call the PMPI_ names, and the suffix _c marks the variants with large counts.
#define DEFINE_ALL(NAME, BODY) DEFINE(MPI_##NAME, BODY) DEFINE(PMPI_##NAME, BODY)
#define WRAP(NAME, RUN, ...) DEFINE_ALL(NAME, enter_call(); return leave_call(RUN(function, arguments, __VA_ARGS__)))
#define WRAP_COUNTED(NAME, ...) WRAP(NAME, __VA_ARGS__) WRAP(NAME##_c, __VA_ARGS__)
#define WRAP_COUNT_ARRAY(NAME, ...) WRAP(NAME, __VA_ARGS__, sizeof(int)) WRAP(NAME##_c, __VA_ARGS__, sizeof(int64_t))
#define UNSUPPORTED(NAME) DEFINE_ALL(NAME, report_plain_step("unsupported"))

WRAP_COUNTED(Send, run_send, NO_ARGUMENT)
WRAP_COUNTED(Bsend, run_send, NO_ARGUMENT)
WRAP_COUNTED(Rsend, run_send, NO_ARGUMENT)
WRAP_COUNTED(Isend, run_send, 6)
WRAP_COUNTED(Ibsend, run_send, 6)
WRAP_COUNTED(Irsend, run_send, 6)
// A synchronous send waits for its receiver, so it keeps the order of the sockets.
WRAP_COUNTED(Issend, run_send, NO_ARGUMENT)
DEFINE_ALL(Ssend, report_send(d, e, f))
DEFINE_ALL(Ssend_c, report_send(d, e, f))

WRAP_COUNTED(Recv, run_receive, "receive", 5, NO_ARGUMENT, 6)
WRAP(Probe, run_receive, "probe", 2, NO_ARGUMENT, 3)
WRAP(Iprobe, run_receive, "probe", 2, 3, 4)
WRAP(Mprobe, run_receive, "receive", 2, NO_ARGUMENT, 4)
WRAP(Improbe, run_receive, "receive", 2, 3, 5)
WRAP_COUNTED(Mrecv, run_transfer, NO_ARGUMENT)
WRAP_COUNTED(Imrecv, run_transfer, 4)
WRAP_COUNTED(Sendrecv, run_exchange, 10)
WRAP_COUNTED(Sendrecv_replace, run_exchange, 7)
WRAP_COUNTED(Irecv, run_posted_receive, 6)

WRAP(Wait, run_completion, "complete", 0)
WRAP(Test, run_completion, "complete", 0)
WRAP(Waitall, run_completion, "complete", 1)
WRAP(Testall, run_completion, "complete", 1)
WRAP(Waitany, run_completion, "complete", 1)
WRAP(Testany, run_completion, "complete", 1)
WRAP(Waitsome, run_completion, "complete", 1)
WRAP(Testsome, run_completion, "complete", 1)
WRAP(Request_free, run_completion, "free", 0)

WRAP(Barrier, run_collective, ALL_TO_ALL, 0, NO_ARGUMENT, 0)
WRAP_COUNTED(Allreduce, run_collective, ALL_TO_ALL, 5, 2, 0)
WRAP_COUNTED(Allgather, run_collective, ALL_TO_ALL, 6, 4, 0)
WRAP_COUNT_ARRAY(Allgatherv, run_collective, ALL_TO_ALL, 7, 4)
WRAP_COUNTED(Alltoall, run_collective, ALL_TO_ALL, 6, 4, 0)
WRAP_COUNTED(Bcast, run_collective, FROM_ROOT, 4, 1, 0)
WRAP_COUNTED(Scatter, run_collective, FROM_ROOT, 7, 4, 0)
WRAP_COUNTED(Scatterv, run_collective, FROM_ROOT, 8, 5, 0)
WRAP_COUNTED(Reduce, run_collective, TO_ROOT, 6, 2, 0)
WRAP_COUNTED(Gather, run_collective, TO_ROOT, 7, 4, 0)
WRAP_COUNT_ARRAY(Gatherv, run_collective, TO_ROOT, 8, 4)

DEFINE_ALL(Comm_dup, return run_creation(function, arguments, 1))
DEFINE_ALL(Comm_dup_with_info, return run_creation(function, arguments, 2))
DEFINE_ALL(Comm_create, return run_creation(function, arguments, 2))
DEFINE_ALL(Comm_split, return run_creation(function, arguments, 3))
DEFINE_ALL(Comm_split_type, return run_creation(function, arguments, 4))
DEFINE_ALL(Cart_create, return run_creation(function, arguments, 5))
DEFINE_ALL(Comm_free, report_step("destroy", (struct communicator){.handle = get_request(a, 0)}, 0, 0, 0))
DEFINE_ALL(Finalize, report_plain_step("finalize"))

UNSUPPORTED(Start)
UNSUPPORTED(Startall)
UNSUPPORTED(Cancel)
UNSUPPORTED(Isendrecv)
UNSUPPORTED(Isendrecv_c)
UNSUPPORTED(Isendrecv_replace)
UNSUPPORTED(Isendrecv_replace_c)
UNSUPPORTED(Request_get_status)
UNSUPPORTED(Request_get_status_all)
UNSUPPORTED(Request_get_status_any)
UNSUPPORTED(Request_get_status_some)
