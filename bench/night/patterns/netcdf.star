# netCDF classic: fill a record, write its values, then update the record count in the header.
# bug no_sync: nothing is synced, as in netCDF.
# bug one_sync: one fsync covers both the record and the count.

header_size = 1236

def setup(io):
    file = create_file(io, "/history.nc")
    io.write(file, 0, format_number(0) + "h" * (header_size - 8))
    io.close(file)

def get_record_offset(step):
    return header_size + (step - 1) * ranks * block_size

def run(io, rank):
    file = io.open("/history.nc")
    for step in all_steps:
        offset = get_record_offset(step) + rank * block_size
        io.write(file, offset, "|" * block_size)
        write_block(io, file, offset, get_block(io, step, rank))
        io.barrier()
        if rank == 0:
            if bug == None:
                io.fsync(file)
            io.write(file, 0, format_number(step))
            if bug != "no_sync":
                io.fsync(file)
                mark_saved(io, step)
    io.close(file)

def check(io):
    record_count = read_number(io, "/history.nc")
    if bug != "no_sync":
        require_current(io, record_count)
    io.for_each(range(1, record_count + 1), check_record)

def check_record(io, step):
    expect_shared_file(io, "/history.nc", get_record_offset(step), step)
