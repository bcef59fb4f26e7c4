// The first source of the library that is preloaded into the reruns of an MPI job. That library removes synchronization which
// the standard does not promise, so that a rank can overtake a held call there. It needs no mpi.h: all arguments are integers
// or pointers, and the constants are those of the ABI of Open MPI or MPICH.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <link.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef intptr_t word;
#define PARAMETERS word a, word b, word c, word d, word e, word f, word g, word h, word i, word j, word k, word l
#define ARGUMENTS a, b, c, d, e, f, g, h, i, j, k, l
typedef int (*mpi_function)(PARAMETERS);

// Returns the definition of name in another library, which the program may have loaded with RTLD_LOCAL.
static void *find_symbol(const char *name) {
	void *symbol = dlsym(RTLD_NEXT, name);
	for (struct link_map *object = _r_debug.r_map; symbol == NULL && object != NULL; object = object->l_next) {
		void *library = object->l_name[0] && object->l_ld != _DYNAMIC ? dlopen(object->l_name, RTLD_LAZY | RTLD_NOLOAD) : NULL;
		if (library != NULL) symbol = dlsym(library, name);
	}
	return symbol;
}

// Calls the installed library's function NAME. The arguments that are not given are 0.
#define CALL(NAME, ...) CALL_PADDED(NAME, __VA_ARGS__, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0)
#define CALL_PADDED(NAME, A, B, C, D, E, F, G, H, I, J, K, L, ...)                                                              \
	({                                                                                                                          \
		static mpi_function callee;                                                                                             \
		if (callee == NULL) callee = (mpi_function)find_symbol("PMPI_" #NAME);                                                  \
		callee((word)(A), (word)(B), (word)(C), (word)(D), (word)(E), (word)(F), (word)(G), (word)(H), (word)(I), (word)(J),    \
		       (word)(K), (word)(L));                                                                                           \
	})

// Each wrapper runs STATEMENT on its arguments a to l, and then the library's function. Fortran calls the PMPI_ names.
#define DEFINE(NAME, STATEMENT)                                            \
	int NAME(PARAMETERS) {                                                 \
		static mpi_function function;                                      \
		if (function == NULL) function = (mpi_function)find_symbol(#NAME); \
		STATEMENT;                                                         \
		return function(ARGUMENTS);                                        \
	}
#define WRAP(NAME, STATEMENT) DEFINE(MPI_##NAME, STATEMENT) DEFINE(PMPI_##NAME, STATEMENT)

// The predefined values. They are 0 until MPI_Init has returned.
static word world_communicator, self_communicator, packed_type, in_place;
static int has_integer_handles, is_spawned;

// Ends the rank unless is_supported. After a run that ends here, the tracer tests the installed library instead.
static void require_support(int is_supported, const char *feature) {
	if (is_supported) return;
	fprintf(stderr, "%s needs the installed MPI library\n", feature);
	_exit(1);
}

static word find_handle(const char *open_mpi_name, word mpich_handle) {
	word address = (word)(dlsym(RTLD_DEFAULT, open_mpi_name) ?: find_symbol(open_mpi_name));
	require_support(address != 0 || find_symbol("MPIR_Dup_fn") != NULL, "an unknown ABI");
	return address ?: mpich_handle;
}

static void load_handles(void) {
	enum { MPICH_WORLD = 0x44000000, MPICH_SELF = 0x44000001, MPICH_PACKED = 0x4c00010f, MPICH_NULL = 0x04000000 };
	self_communicator = find_handle("ompi_mpi_comm_self", MPICH_SELF);
	packed_type = find_handle("ompi_mpi_packed", MPICH_PACKED);
	has_integer_handles = self_communicator == MPICH_SELF;
	in_place = has_integer_handles ? -1 : 1;
	word parent = 0;
	CALL(Comm_get_parent, &parent);
	is_spawned = parent != find_handle("ompi_mpi_comm_null", MPICH_NULL);
	rmdir("/crashcut/initialized");
	world_communicator = find_handle("ompi_mpi_comm_world", MPICH_WORLD);
}
