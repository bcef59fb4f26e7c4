// Makes no collective call on a file wait for another rank.

static int has_private_file;

// Returns MPI_COMM_SELF if mode allows it.
static word select_communicator(word communicator, int mode) {
	enum { DELETE_ON_CLOSE = 16, EXCLUSIVE = 64, APPEND = 128, SEQUENTIAL = 256 };
	if (mode & (DELETE_ON_CLOSE | EXCLUSIVE | APPEND | SEQUENTIAL)) return communicator;
	has_private_file = 1;
	return self_communicator;
}

WRAP(File_open, a = select_communicator(a, c))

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
