// Makes no collective call on a file wait for another rank.

static int has_private_file;

enum { DELETE_ON_CLOSE = 16, EXCLUSIVE = 64, APPEND = 128, SEQUENTIAL = 256 };

// Returns MPI_COMM_SELF if mode allows it, and otherwise tells the tracer.
static word select_communicator(word communicator, int mode) {
	if (mode & (DELETE_ON_CLOSE | SEQUENTIAL)) {
		rmdir("/crashcut/shared-file");
		return communicator;
	}
	has_private_file = 1;
	return self_communicator;
}

// Opens a file with EXCLUSIVE or APPEND. Rank 0 decides the result and the initial position, so the others wait only for it.
static int open_after_first_rank(struct collective *call, word name, int mode, word info, word *file) {
	enum { SEEK_FROM_START = 600 };
	struct { int64_t result, position; } first = {0, 0};
	has_private_file = 1;
	if (call->rank == 0) {
		first.result = CALL(File_open, self_communicator, name, mode, info, file) ?: CALL(File_get_position, *file, &first.position);
	}
	struct blocks sent = {0, call->size, (word)&first, packed_type, sizeof first}, received = sent;
	received.end_peer = 1;
	int result = exchange_blocks(call, select_blocks(call->rank == 0, sent), received, 1) ?: first.result;
	if (call->rank == 0) return result;
	// After an error, the same call gives this rank an error code of its own.
	if (result != 0) return CALL(File_open, self_communicator, name, mode, info, file) ?: result;
	result = CALL(File_open, self_communicator, name, mode & ~(EXCLUSIVE | APPEND), info, file);
	return result ?: CALL(File_seek, *file, first.position, SEEK_FROM_START);
}

WRAP(File_open, struct collective call = {a};
     if ((c & (EXCLUSIVE | APPEND)) && !(c & (DELETE_ON_CLOSE | SEQUENTIAL)) && prepare_collective(&call))
	     return open_after_first_rank(&call, b, c, d, (word *)e);
     a = select_communicator(a, c))

#define REQUIRE_GROUP(NAME) WRAP(File_##NAME, require_support(!has_private_file, "MPI_File_" #NAME))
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
