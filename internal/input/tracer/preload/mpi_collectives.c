// Makes a rank in a collective call wait only for the ranks whose data it receives. No rank forwards the data of another.

// Describes one call.
struct collective {
	word communicator;
	// request is NULL for a blocking call.
	void *request;
	// has_large_counts is whether counts and displacements have 64 bits.
	int has_large_counts;
	int rank, size;
};

// Describes the blocks that a rank sends to, or receives from, the ranks first_peer to end_peer - 1.
struct blocks {
	int first_peer, end_peer;
	word buffer, type;
	// Without counts, each block has count elements, and that of a peer starts at the element peer * stride.
	word count, stride;
	word counts, displacements;
	// types replaces type in MPI_Alltoallw, whose displacements are in bytes.
	word types;
};

// Returns whether the call has peers in the same group. Otherwise the installed function takes it.
static int prepare_collective(struct collective *call) {
	int is_intercommunicator = 1;
	if (world_communicator != 0) CALL(Comm_test_inter, call->communicator, &is_intercommunicator);
	return !is_intercommunicator && CALL(Comm_rank, call->communicator, &call->rank) == 0 &&
	       CALL(Comm_size, call->communicator, &call->size) == 0 && call->size > 1;
}

static int narrow_count(struct collective *call, word count) {
	require_support(!call->has_large_counts || count == (int)count, "a count above INT_MAX");
	return count;
}

static int get_element(struct collective *call, word array, int index) {
	return narrow_count(call, call->has_large_counts ? ((word *)array)[index] : ((int *)array)[index]);
}

static int get_count(struct collective *call, struct blocks *blocks, int peer) {
	if (peer < blocks->first_peer || peer >= blocks->end_peer) return 0;
	return blocks->counts ? get_element(call, blocks->counts, peer) : narrow_count(call, blocks->count);
}

static word get_type(struct blocks *blocks, int peer) {
	if (blocks->types == 0) return blocks->type;
	return has_integer_handles ? ((int *)blocks->types)[peer] : ((word *)blocks->types)[peer];
}

static void set_type(word *types, int peer, word type) {
	if (has_integer_handles) {
		((int *)types)[peer] = type;
	} else {
		types[peer] = type;
	}
}

static word get_extent(word type) {
	word lower_bound, extent;
	CALL(Type_get_extent, type, &lower_bound, &extent);
	return extent;
}

// Returns the displacement of a block in bytes.
static word get_offset(struct collective *call, struct blocks *blocks, int peer) {
	word displacement = blocks->counts ? get_element(call, blocks->displacements, peer) : (word)peer * narrow_count(call, blocks->stride);
	return blocks->types ? displacement : displacement * get_extent(blocks->type);
}

// Returns one side of a rooted call, which has no blocks unless is_used.
static struct blocks select_blocks(int is_used, struct blocks blocks) { return is_used ? blocks : (struct blocks){0}; }

// The arguments of an MPI_Ialltoallw in which one rank receives, in one allocation.
struct transfer {
	word *send_types, *receive_types;
	int *send_counts, *receive_counts, *receive_offsets, *send_offsets;
	char *message;
	word storage[];
};

// Copies the block of sent for destination.
static struct transfer *pack_transfer(struct collective *call, struct blocks *sent, int destination, int is_skipped) {
	int size = call->size, count = is_skipped ? 0 : get_count(call, sent, destination), capacity = 0;
	word type = count > 0 ? get_type(sent, destination) : packed_type;
	require_support(CALL(Pack_size, count, type, call->communicator, &capacity) == 0 && capacity >= 0, "a block above 2 GiB");
	struct transfer *transfer = calloc(1, sizeof *transfer + size * (2 * sizeof(word) + 4 * sizeof(int)) + capacity + 1);
	word *types = transfer->storage;
	int *numbers = (int *)(types + 2 * size);
	*transfer = (struct transfer){types, types + size, numbers, numbers + size, numbers + 2 * size, numbers + 3 * size, (char *)(numbers + 4 * size)};
	for (int peer = 0; peer < size; peer++) {
		set_type(transfer->send_types, peer, packed_type);
		set_type(transfer->receive_types, peer, packed_type);
	}
	if (capacity > 0) {
		word block = sent->buffer + get_offset(call, sent, destination);
		CALL(Pack, block, count, type, transfer->message, capacity, &transfer->send_counts[destination], call->communicator);
	}
	return transfer;
}

// Makes one MPI_Ialltoallw per receiving rank, which both libraries implement as direct messages without the empty ones.
// Each rank waits only for its own. With is_in_place, it keeps the block that it would send to itself.
static int exchange_blocks(struct collective *call, struct blocks sent, struct blocks received, int is_in_place) {
	struct transfer *transfers[call->size];
	for (int rank = 0; rank < call->size; rank++) transfers[rank] = pack_transfer(call, &sent, rank, is_in_place && rank == call->rank);
	struct transfer *own = transfers[call->rank];
	for (int peer = received.first_peer; peer < received.end_peer; peer++) {
		if ((is_in_place && peer == call->rank) || get_count(call, &received, peer) == 0) continue;
		word offset = get_offset(call, &received, peer);
		require_support(offset == (int)offset, "a receive buffer above 2 GiB");
		own->receive_counts[peer] = get_count(call, &received, peer);
		own->receive_offsets[peer] = offset;
		set_type(own->receive_types, peer, get_type(&received, peer));
	}
	word own_request = 0;
	int result = 0;
	for (int rank = 0; rank < call->size && result == 0; rank++) {
		struct transfer *transfer = transfers[rank];
		word request = 0, buffer = transfer == own && received.end_peer > 0 ? received.buffer : (word)transfer;
		result = CALL(Ialltoallw, transfer->message, transfer->send_counts, transfer->send_offsets, transfer->send_types, buffer,
		              transfer->receive_counts, transfer->receive_offsets, transfer->receive_types, call->communicator,
		              transfer == own ? call->request ?: &own_request : &request);
		if (transfer != own && result == 0) detach_operation(request, transfer);
	}
	if (call->request != NULL || result != 0) return result; // The program completes the request, so own is never freed.
	result = await_request((word)&own_request, (word)(mpi_status){0});
	free(own);
	return result;
}

#define ALL_PEERS 0, call.size
#define ONE_PEER(PEER) (int)(PEER), (int)(PEER) + 1
#define IS_ROOT(ROOT) (call.rank == (int)(ROOT))
#define SAME_BLOCK(PEERS, BUFFER, COUNT, TYPE) ((struct blocks){PEERS, BUFFER, TYPE, COUNT})
#define EQUAL_BLOCKS(BUFFER, COUNT, TYPE) ((struct blocks){ALL_PEERS, BUFFER, TYPE, COUNT, COUNT})
#define VARYING_BLOCKS(BUFFER, COUNTS, DISPLACEMENTS, TYPE) ((struct blocks){ALL_PEERS, BUFFER, TYPE, 0, 0, COUNTS, DISPLACEMENTS})
#define TYPED_BLOCKS(BUFFER, COUNTS, OFFSETS, TYPES) ((struct blocks){ALL_PEERS, BUFFER, 0, 0, 0, COUNTS, OFFSETS, TYPES})

static int gather_to_all(struct collective *call, struct blocks sent, struct blocks received) {
	int is_in_place = sent.buffer == in_place;
	if (is_in_place) {
		word block = received.buffer + get_offset(call, &received, call->rank);
		sent = (struct blocks){0, call->size, block, received.type, get_count(call, &received, call->rank)};
	}
	return exchange_blocks(call, sent, received, is_in_place);
}

// Returns memory for block_count blocks of count elements of type, and sets *buffer to the address that MPI takes for it.
static void *allocate_elements(word block_count, word count, word type, word *buffer) {
	word lower_bound, true_extent;
	CALL(Type_get_true_extent, type, &lower_bound, &true_extent);
	void *memory = malloc(block_count * count * get_extent(type) + true_extent);
	*buffer = (word)memory - lower_bound;
	return memory;
}

static int copy_elements(word source, word destination, int count, word type) {
	return CALL(Allgather, source, count, type, destination, count, type, self_communicator);
}

// Completes a call that has nothing to wait for.
static int complete_locally(struct collective *call) { return call->request ? CALL(Ibarrier, self_communicator, call->request) : 0; }

// The root needs the data of all ranks, so it does not matter which of them forward it.
static int reduce_to_root(struct collective *call, word sent, word received, int count, word type, word operation, int root) {
	word request = 0, copy;
	if (count == 0) return complete_locally(call);
	if (call->rank == root) {
		int result = CALL(Ireduce, sent, received, count, type, operation, root, call->communicator, call->request ?: &request);
		return result != 0 || call->request != NULL ? result : await_request((word)&request, (word)(mpi_status){0});
	}
	void *memory = allocate_elements(1, count, type, &copy);
	int result = copy_elements(sent, copy, count, type) ?: CALL(Ireduce, copy, 0, count, type, operation, root, call->communicator, &request);
	if (result == 0) detach_operation(request, memory);
	return result ?: complete_locally(call);
}

// Makes one reduction per rank. It copies all operands first, because sent may equal received.
static int reduce_to_each_rank(struct collective *call, word sent, word received, word counts, word type, word operation) {
	word own_request = 0;
	int result = 0;
	void *operands[call->size];
	word copies[call->size];
	for (int rank = 0; rank < call->size; rank++) {
		int count = get_element(call, counts, rank);
		operands[rank] = allocate_elements(1, count, type, &copies[rank]);
		result = result ?: copy_elements(sent, copies[rank], count, type);
		sent += count * get_extent(type);
	}
	for (int rank = 0; rank < call->size && result == 0; rank++) {
		struct collective part = *call;
		word request = 0;
		int count = get_element(call, counts, rank);
		part.request = rank == call->rank ? call->request ?: &own_request : &request;
		result = count == 0 ? complete_locally(&part) : CALL(Ireduce, copies[rank], received, count, type, operation, rank, call->communicator, part.request);
		if (rank != call->rank && result == 0) detach_operation(request, operands[rank]);
	}
	if (call->request != NULL || result != 0) return result; // As in exchange_blocks, the own operands are never freed.
	result = await_request((word)&own_request, (word)(mpi_status){0});
	free(operands[call->rank]);
	return result;
}

// is_inclusive is 1 for MPI_Scan, and 0 for MPI_Exscan.
static int reduce_prefix(struct collective *call, word sent, word received, int count, word type, word operation, int is_inclusive) {
	int source_count = call->rank + is_inclusive;
	word operands, block_size = count * get_extent(type);
	void *memory = allocate_elements(source_count, count, type, &operands);
	struct blocks own = {call->rank + !is_inclusive, call->size, sent == in_place ? received : sent, type, count};
	int result = exchange_blocks(call, own, (struct blocks){0, source_count, operands, type, count, count}, 0);
	for (int source = 1; source < source_count && count > 0 && result == 0; source++) {
		result = CALL(Reduce_local, operands + (source - 1) * block_size, operands + source * block_size, count, type, operation);
	}
	if (result == 0 && source_count > 0) result = copy_elements(operands + (source_count - 1) * block_size, received, count, type);
	free(memory);
	return result;
}

#define RELAX_VARIANT(NAME, HAS_LARGE_COUNTS, COMMUNICATOR, REQUEST, STATEMENT) \
	WRAP(NAME, struct collective call = ((struct collective){COMMUNICATOR, (void *)REQUEST, HAS_LARGE_COUNTS}); if (prepare_collective(&call)) STATEMENT)
#define RELAX_FUNCTION(NAME, COMMUNICATOR, REQUEST, STATEMENT) \
	RELAX_VARIANT(NAME, 0, COMMUNICATOR, REQUEST, STATEMENT) RELAX_VARIANT(NAME##_c, 1, COMMUNICATOR, REQUEST, STATEMENT)
#define RELAX(NAME, NONBLOCKING_NAME, COMMUNICATOR, REQUEST, STATEMENT) \
	RELAX_FUNCTION(NAME, COMMUNICATOR, 0, STATEMENT) RELAX_FUNCTION(NONBLOCKING_NAME, COMMUNICATOR, REQUEST, STATEMENT)

RELAX(Bcast, Ibcast, e, f,
      return exchange_blocks(&call, select_blocks(IS_ROOT(d), SAME_BLOCK(ALL_PEERS, a, b, c)), SAME_BLOCK(ONE_PEER(d), a, b, c), 1))
RELAX(Scatter, Iscatter, h, i,
      return exchange_blocks(&call, select_blocks(IS_ROOT(g), EQUAL_BLOCKS(a, b, c)),
                             select_blocks(d != in_place, SAME_BLOCK(ONE_PEER(g), d, e, f)), d == in_place))
RELAX(Scatterv, Iscatterv, i, j,
      return exchange_blocks(&call, select_blocks(IS_ROOT(h), VARYING_BLOCKS(a, b, c, d)),
                             select_blocks(e != in_place, SAME_BLOCK(ONE_PEER(h), e, f, g)), e == in_place))
RELAX(Gather, Igather, h, i,
      return exchange_blocks(&call, SAME_BLOCK(ONE_PEER(g), a, b, c), select_blocks(IS_ROOT(g), EQUAL_BLOCKS(d, e, f)), a == in_place))
RELAX(Gatherv, Igatherv, i, j,
      return exchange_blocks(&call, SAME_BLOCK(ONE_PEER(h), a, b, c), select_blocks(IS_ROOT(h), VARYING_BLOCKS(d, e, f, g)), a == in_place))
RELAX(Allgather, Iallgather, g, h, return gather_to_all(&call, SAME_BLOCK(ALL_PEERS, a, b, c), EQUAL_BLOCKS(d, e, f)))
RELAX(Allgatherv, Iallgatherv, h, i, return gather_to_all(&call, SAME_BLOCK(ALL_PEERS, a, b, c), VARYING_BLOCKS(d, e, f, g)))
RELAX(Alltoall, Ialltoall, g, h,
      return exchange_blocks(&call, a == in_place ? EQUAL_BLOCKS(d, e, f) : EQUAL_BLOCKS(a, b, c), EQUAL_BLOCKS(d, e, f), a == in_place))
RELAX(Alltoallv, Ialltoallv, i, j,
      return exchange_blocks(&call, a == in_place ? VARYING_BLOCKS(e, f, g, h) : VARYING_BLOCKS(a, b, c, d), VARYING_BLOCKS(e, f, g, h), a == in_place))
RELAX(Alltoallw, Ialltoallw, i, j,
      return exchange_blocks(&call, a == in_place ? TYPED_BLOCKS(e, f, g, h) : TYPED_BLOCKS(a, b, c, d), TYPED_BLOCKS(e, f, g, h), a == in_place))
RELAX(Reduce_scatter, Ireduce_scatter, f, g, return reduce_to_each_rank(&call, a == in_place ? b : a, b, c, d, e))
RELAX(Reduce, Ireduce, g, h, return reduce_to_root(&call, a, b, narrow_count(&call, c), d, e, f))
RELAX(Allreduce, Iallreduce, f, g, if (narrow_count(&call, c) == 0) return complete_locally(&call))
RELAX(Reduce_scatter_block, Ireduce_scatter_block, f, g, if (narrow_count(&call, c) == 0) return complete_locally(&call))
RELAX_FUNCTION(Scan, f, 0, return reduce_prefix(&call, a, b, narrow_count(&call, c), d, e, 1))
RELAX_FUNCTION(Exscan, f, 0, return reduce_prefix(&call, a, b, narrow_count(&call, c), d, e, 0))

// Reports the entry and the return of a barrier of all ranks to the tracer. A spawned job has a world of its own, so
// its barriers say nothing about the first job.
static int run_barrier(word communicator) {
	enum { UNEQUAL = 3 };
	int relation = UNEQUAL;
	if (world_communicator != 0 && !is_spawned) CALL(Comm_compare, communicator, world_communicator, &relation);
	if (relation != UNEQUAL) rmdir("/crashcut/barrier");
	word request = 0;
	int result = CALL(Ibarrier, communicator, &request) ?: await_request((word)&request, (word)(mpi_status){0});
	if (relation != UNEQUAL) rmdir("/crashcut/barrier");
	return result;
}

WRAP(Barrier, return run_barrier(a))
