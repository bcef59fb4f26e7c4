// A library that is preloaded into the reruns of an MPI job. It removes synchronization that the standard does not promise,
// so that a rank can overtake a held call there. It needs no mpi.h: all arguments are integers or pointers.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <link.h>
#include <stdint.h>
#include <stdio.h>
#include <unistd.h>

typedef intptr_t word;
typedef int (*mpi_function)(word, word, word, word, word, word, word);

// Returns the definition of name in another library, which the program may have loaded with RTLD_LOCAL.
static void *find_symbol(const char *name) {
	void *symbol = dlsym(RTLD_NEXT, name);
	for (struct link_map *object = _r_debug.r_map; symbol == NULL && object != NULL; object = object->l_next) {
		void *library = object->l_name[0] && object->l_ld != _DYNAMIC ? dlopen(object->l_name, RTLD_LAZY | RTLD_NOLOAD) : NULL;
		if (library != NULL) symbol = dlsym(library, name);
	}
	return symbol;
}

// Each wrapper runs STATEMENT on its arguments a to g, and then the library's function. Fortran calls the PMPI_ names.
#define DEFINE(NAME, STATEMENT)                                            \
	int NAME(word a, word b, word c, word d, word e, word f, word g) {     \
		static mpi_function function;                                      \
		if (function == NULL) function = (mpi_function)find_symbol(#NAME); \
		STATEMENT;                                                         \
		return function(a, b, c, d, e, f, g);                              \
	}
#define WRAP(NAME, STATEMENT) DEFINE(MPI_##NAME, STATEMENT) DEFINE(PMPI_##NAME, STATEMENT)

// All ranks pass the same count to a reduction.
WRAP(Allreduce, if ((int)c == 0) return 0)
WRAP(Reduce, if ((int)c == 0) return 0)
WRAP(Scan, if ((int)c == 0) return 0)
WRAP(Exscan, if ((int)c == 0) return 0)

// Returns a predefined communicator, or 0 unless the library has the ABI of Open MPI or MPICH.
static word find_communicator(const char *open_mpi_name, word mpich_handle) {
	word address = (word)(dlsym(RTLD_DEFAULT, open_mpi_name) ?: find_symbol(open_mpi_name));
	return address == 0 && find_symbol("MPIR_Dup_fn") != NULL ? mpich_handle : address;
}

// Reports the entry and the return of a barrier of all ranks to the tracer.
static int run_barrier(mpi_function function, word communicator) {
	enum { UNEQUAL = 3 };
	static word world;
	static mpi_function compare;
	if (compare == NULL) {
		world = find_communicator("ompi_mpi_comm_world", 0x44000000);
		compare = (mpi_function)find_symbol("PMPI_Comm_compare");
	}
	static __thread int depth; // MPI_Barrier may call PMPI_Barrier.
	int relation = UNEQUAL;
	if (depth++ == 0 && world != 0) compare(communicator, world, (word)&relation, 0, 0, 0, 0);
	if (relation != UNEQUAL) rmdir("/crashcut/barrier");
	int result = function(communicator, 0, 0, 0, 0, 0, 0);
	if (relation != UNEQUAL) rmdir("/crashcut/barrier");
	depth--;
	return result;
}

WRAP(Barrier, return run_barrier(function, a))

static int has_private_file;

// Returns MPI_COMM_SELF if mode allows it. There, no collective call on a file waits for another rank.
static word select_communicator(word communicator, int mode) {
	enum { DELETE_ON_CLOSE = 16, EXCLUSIVE = 64, APPEND = 128, SEQUENTIAL = 256 };
	word self = find_communicator("ompi_mpi_comm_self", 0x44000001);
	if (self == 0 || mode & (DELETE_ON_CLOSE | EXCLUSIVE | APPEND | SEQUENTIAL)) return communicator;
	has_private_file = 1;
	return self;
}

WRAP(File_open, a = select_communicator(a, c))

// After a run that ends here, the tracer tests the installed library instead.
static void require_group(const char *name) {
	if (!has_private_file) return;
	fprintf(stderr, "%s needs the group of its file\n", name);
	_exit(1);
}

#define REQUIRE_GROUP(NAME) WRAP(File_##NAME, require_group("MPI_File_" #NAME))
REQUIRE_GROUP(get_group)
REQUIRE_GROUP(set_size)
REQUIRE_GROUP(preallocate)
REQUIRE_GROUP(set_atomicity)
REQUIRE_GROUP(seek_shared)
#define REQUIRE_GROUP_FOR_TRANSFER(NAME) REQUIRE_GROUP(NAME) REQUIRE_GROUP(NAME##_c)
REQUIRE_GROUP_FOR_TRANSFER(read_shared)
REQUIRE_GROUP_FOR_TRANSFER(write_shared)
REQUIRE_GROUP_FOR_TRANSFER(iread_shared)
REQUIRE_GROUP_FOR_TRANSFER(iwrite_shared)
REQUIRE_GROUP_FOR_TRANSFER(read_ordered)
REQUIRE_GROUP_FOR_TRANSFER(write_ordered)
REQUIRE_GROUP_FOR_TRANSFER(read_ordered_begin)
REQUIRE_GROUP_FOR_TRANSFER(write_ordered_begin)
